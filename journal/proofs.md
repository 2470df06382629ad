# The shape of a dealer's proof

**The problem.** The model's sumcheck takes one step for each halving: 20 for a million products. Each step is a hop, and
costs every member 2t+1 signature checks. The home of a median proves something before each of its many openings, mostly on
short vectors, so those steps would be most of its wait.

| Option | Steps before the opening | Each member's halving work | Blinds |
| --- | --- | --- | --- |
| shared challenges throughout (the model) | log₂ N + 2 | N | one pair |
| each dealer's own challenges throughout | 2 | (2t+1)·N | 2t+1 pairs |
| **shared down to 2^13, then each its own** | max(0, log₂ N − 13) + 2 | N + (2t+1)·2^13 | 2t+1 pairs |

The counts are exact. The threshold is where 2t+1 halvings of the rest cost about what one step does on one machine, by
estimate (0.4 ms of signatures a member). On slow links it should be higher. One code path serves both ends: a short proof
just has no shared rounds.

## Changes from the model

- **The halving identity.** The model interpolates at 0, 1 and 2, which needs a pass to form the differences. We use
  `⟨u₀ + r·u₁, r·v₀ + v₁⟩ = ⟨u₀, v₁⟩ + r·⟨u, v⟩ + r²·⟨u₁, v₀⟩`: two half-length inner products of the vectors as they lie.
- **Blinds come last.** The model appends them to the vectors and scales the rest by a challenge, which is one more pass. We
  add them in a round of their own when one element is left, where their weight is exactly one.
- **Fold at once.** "One proof covers every layer since the last opening" suggests keeping every dealer's parcels until then:
  2t+1 copies of every output. We draw each layer's weights as soon as it is dealt, and keep one claim for each dealer. The
  last layer with an error has weights that are fresh, so errors cannot cancel across layers.
- **Pads travel with the first products.** A fixed kit of 164 elements at n = 13 saves a step, and costs about 95 kB a proof.

## The opening is the costly part that is left

Every member sends every share to every other: 156 elements for each one opened, against 72 for a product. Opening through a
king, checked by one robust fingerprint, would take about 16. It is not built. It matters only for random bits.
