# E1. One request with a deeply nested question stopped every node that it named

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

- **How it showed.** A stranger asked the cost of `SELECT foo(1::int[][]...+1+1...) FROM trips`, and 13 of 13 nodes overflowed their stacks.
- **Cause.** The parser builds chains in loops, beyond its limit on recursion, and the binder printed the tree before it checked any depth.
- **Fix.** `sql/depth.rs` measures every parsed tree, of whatever kinds of node, and refuses one over 448 levels before anything else walks it. The
  parser itself may copy or drop a deep tree, so planning runs on a stack that grows with the text. Lists of AND and OR are parsed as balanced trees,
  so they may still be long. A term of a formula has at most 48 variables, since their product was as deep.
- **Test.** `a_deep_question_is_refused_for_its_depth_on_a_small_stack`, `no_deep_shape_overflows_the_stack_of_a_node` (the fuzz target draws the
  same shapes), and `web/test/poison.test.ts`.
- **Cost.** One more walk of the tree, and a mapping of up to 260 MB for each plan, of which only what is used takes memory.
- **Second reader.** Asked real nodes for 16 kB nests of a dozen kinds, and compared mixed AND, OR, NOT and BETWEEN with their bracketed forms. Nothing broke.
