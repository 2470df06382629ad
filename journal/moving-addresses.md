# A home's address changes

**The problem.** The roster has each node's IP address, from its settings. When a provider changed it, the node was absent until its volunteer noticed.

- *Host names on the roster.* A contact is signed and stored, so it cannot change, and every node and client would look up names that a liar chose. Not built.
- *An outside service that tells a node its address.* One more party to depend on. Not built.
- *Those who fail to dial a node say where its call came from,* and it alone looks its name up. Built: it already asked up to twelve nodes to dial it every two minutes.

It takes over half of those asked to name one address, and that must then be dialled like any other. Two liars could otherwise have sent an unreachable node anywhere.
The settings' address is always tried first, so that a node whose calls leave by another road than they come in keeps working.
