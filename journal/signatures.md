# Verifying signatures

**The problem.** At 300 validators a block holds 1.06 deployments, so each deployment cost everyone two Ed25519 checks of over 30 µs, and
endorsements, the first answer, never ran above 32 validators. Crossing their threshold also stalled one cut for 200 ms.

## One signature in each vector lane

`VectorVerifier` verifies eight signatures at once with AVX-512, and four with AVX2. Each lane computes the same equation as AWS-LC, alone, so
the rule did not change, no byte on the wire did, and nothing depends on who is silent. Blocks, their deployments and the door all use it.

| µs a signature, best round, on a shared AMD EPYC | Vectors | AWS-LC | |
|---|---|---|---|
| AVX-512 | 13 to 14 | 30 to 33 | 0.43× |
| The same, while the machine was busier | 19 | 38 | 0.50× |
| AVX2 (`-XX:UseAVX=2`), at that time | 32 | 40 | 0.79× |

Inside validators at 3,000 a second, side by side in one network of five on that busy machine, the checking thread took 32 to 39 µs a deployment
with vectors and 60 without. That includes decoding and hashing. Four validators pinned to one core each gained less, in one run of each: 47 and 52
against 65 and 59 at 1,500 a second after 70 s, and nothing clear (47 and 50 against 42 and 58) on full cores 15 to 35 s after a cold start. Their blocks
come one at a time, so lanes are often empty. The gain at 300 validators, where blocks come in bundles, was not measured. No Intel or ARM processor was tried.

**Why doubles.** The Vector API has no 52-bit multiplier and no high half of a product. A fused multiply-add gives both halves: one rounds the
product away, and a second recovers what was lost. Six limbs then do, against ten of 25.5 bits, and the whole product is one short loop. An untuned
prototype had reached 0.79× and 2.1×. The product is three quarters of the time. Squares and [tables for repeat signers](key-tables.md) came later, with newer figures.

**One verdict.** IEEE 754 fixes every step, and `FieldVectorTest` compares products at the largest allowed limbs with `BigInteger`. `SignaturesTest` compares
with AWS-LC on our edge cases in every lane, and on spoilt signatures. The 914 public edge cases of C2SP's CCTV were run once, with four lanes and eight:
86 are valid by our rule, and no verdict differed.

| Not chosen, and not built | Why |
|---|---|
| Trusting a cut or a hop for a block's own signature | A lying leader could forge a block in any lane, to skip its sequence numbers or get it held back. To keep an honest verifier in every quorum two thirds must verify, which saves less than vectors do |
| Endorsements summed by relays | 0.34× at best and 0.45× with a tenth silent, for deployments only. It adds a pairing to each cut, and liars enough to fork could spend any purse |
| Batches under the cofactored rule | The prototype's 0.41× is no better, and blocks are checked before their rules are known |
| Tables for the committee's keys | By count of products they would halve a block's check, which is 0.005 core at the peak |

### What went wrong

- **`--add-modules jdk.incubator.vector` costs the trained cache its linked classes** (see [warm-up](warm-up.md)). So `VectorWarmUp` loads the module after
  the start, through a JDK-internal call, and falls back to AWS-LC if that fails. Training must leave it out, or no cache is written.
- **Uncompiled, a signature takes 45 ms.** So vectors are used only once they have beaten AWS-LC in a race, which also settles it for each processor.
- **The race was lost twice, silently.** First it ran too few times for the outer code to be compiled. Then, with pauses between trials and after the
  compiler's priority had fallen, it was won on spare cores and, going by the times, not on one pinned core (`883b66e`). Only the checking thread's
  time showed it. Now it runs without a pause while the validator loads, and the log says who won. On a core of its own that took 2.7 s of CPU.

### What small committees gave up

On 12 pinned validators at 3,000 a second, the checking thread took 31 to 33 µs with endorsements, and 47 to 52 with neither them nor vectors.
It was not run again with vectors working. By the figures above they should about make up the difference, and without AVX-512 they will not. In return no one's word counts, and 400 lines are gone. `2b099d1` still has them.

# The first answer: endorsements

**The problem.** Ed25519 was the largest single cost of a deployment. By `perf`, on four validators at 9,000 a second, it took
about 45 of the 170 µs that each validator spent. Everyone verified everything.

## Verifying faster with libraries: no gain

Microseconds for one operation, the best of eight rounds of 4,000 over 500 keys, on one core:

| | Verify | |
|---|---|---|
| AWS-LC through Corretto, parsing the key each time, as we do | 30.9 | |
| The same with one key, parsed once | 29.3 | the most that a cache of parsed keys could save is 5% |
| Bouncy Castle, with each key's point decoded beforehand | 61.4 | and its rule is not ours |

Two more were ruled out without building them. **Batch verification** needs the cofactored equation, and the pinned rule is the
cofactorless one: a batch can accept what a single check refuses, so validators could disagree. **Tables for busy keys** are in
neither library, and we did not then write curve arithmetic of our own.

## Fewer verifiers

| Scheme | Each verifies | |
|---|---|---|
| Trust the lane's owner | 1/n | One liar steals. No |
| A notarize vote also says "my share was good" | 2/3 | Any quorum must hold an honest verifier of each block. It also puts the checks before the vote, and changes the protocol |
| **Endorsements, sent to everyone** | just over 1/3 | Built (7f95819). No stored byte or hash changes, and an older validator ignores them |
| Endorsements added up by relays | just over 1/3 | The only kind that suits 300. It needs BLS sums for each block or cut, and BLS is already the loop's largest cost. Not built |

An endorsement says "I verified every signature in this payload". With more of those than there can be liars, one is honest, and
a validator skips the signatures and checks the rest.

- **It is first hand only.** What was taken on trust is neither endorsed nor remembered as verified.
- **The owner endorses like anyone else.** Its signature on the block could have counted, but then safety would rest on
  code in consensus too.
- **The rota decides only who works.** Validators may disagree about it. That costs 200 ms and a check, and never a result.
- **It is off when it would save little**: under 2,000 a second, and above 32 validators, where writing to everyone is too dear.
  So it does nothing for the reference network.

**What it gives up.** Before, forging a spend took a quorum of liars. While endorsements are in use, it takes as many as can fork
history: 2 of 4, or 6 of 16. Both are outside the promised limit, but the margin beyond it is gone. Endorsements are not signed,
so safety here also rests on the links' authentication.

## What it gained

On 12 cores of a quiet machine, at `b6c27af`, with and without endorsements. Single runs, not audited; the room for programs was raised in
both of the first two (see [peers](peers.md)). The runs without them were past their limit, which inflates their cost.

| Validators | Endorsements | Offered | Answered a second | p99 | Checking blocks, µs a deployment at each validator |
|---|---|---|---|---|---|
| 4 | yes | 24,000 | 23,774 | 748 ms | 19 |
| 4 | no | 22,000 | 11,042 | unserved | 66 |
| 16 | yes (`abb7e7d`) | 7,000 | 6,994 | 891 ms, worst second | 21 |
| 16 | no | 7,000 | 4,188 | unserved | 63 |

Under faults, with seven validators, regional delays and 5,000 a second on a shared machine, one run each, both with clean audits:

| Fault | One-second p99 before | Worst | After |
|---|---|---|---|
| One killed | 684 ms | 1,008 | 640 to 720 |
| One paused for 0.7 s, six times in 10 s | 738 ms | 1,442 | 620 to 680 |

Half of the simulator's seeds endorse at any rate, and its liars endorse each other's forged blocks.

## What was wrong at first

- **Too few endorsers.** The first version asked for more than a third. But safety is promised against 3 liars of 8, and a third of 8
  is under 3. An independent review found it; `abb7e7d` asks for as many as it takes to fork.
- **Impatience fed overload.** A block overdue by 200 ms was verified even while earlier cuts were still queued. Now it waits for its turn.
- **It still feeds overload.** When all cores are full, endorsements come late, and checking blocks rises from 21 to 30 or 36 µs at 16
  validators. So the limit is a cliff. Letting only a stand-in verify at 200 ms, and everyone later, is the next thing to try.
