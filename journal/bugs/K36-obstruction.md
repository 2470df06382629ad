# K36. Draws and handoffs can be stopped within the rules

**Status:** open

Groups whose caps add up to half a committee can raise the turnout and fall silent. One group can keep every partition in handoffs. A handoff that was begun anew once can wait an epoch.
No fix has been tried. Only the case of a network that has shrunk has a test (C14).
