# Tables for repeat signers

**The problem.** A profile of 0.5.0 gave a deployment's signature 24 to 32 µs and 12.6 KiB of garbage, against a budget of 12 µs.
Counters put around `Signatures.verify` in real validators showed three causes:

- **Half of the work depends only on the key,** and was done again for each signature.
- **At 833 a second the lanes were mostly empty.** A check held two signatures, and about half went to AWS-LC. At 3,000 it held about 18.
- **The garbage was our own,** and not vectors boxed before compilation, as we had guessed. It stayed at 8.7 KB in compiled code:
  temporary field elements and `BigInteger`s. The rest of the 12.6 KiB was not inside this call.

Except where stated, figures are a thread's CPU time on a shared AMD EPYC (Zen 5), with a load average of 20 to 160 on 32 cores.
Unchanged code varied by up to a half, so trust only the large differences.

Since 0.8.0 a table has five teeth, and a validator with ample room keeps one from the first valid signature: [the figures](cost-of-0.8.0.md#what-each-other-change-gains).

## The design

Every verification in vectors goes through a signed comb of four teeth (`Comb`). Making a key's table and using it once costs about what the
old windowed method did, so that method is gone, and the cache decides only whether a table is *kept*. The base point has the same kind of table,
with ten teeth (74 KB), and shares the key's doublings. The challenge is reduced exactly and then used as an integer, so keys of mixed order keep their verdicts.

- **Kept from the third valid signature.** Forgeries earn nothing. Uses are counted in a fixed array, so a fresh key leaves no object behind.
- **A sixteenth of the heap,** at 1.5 KB a key, with the longest unused going first. The hash has a secret salt.
  A flood of thrice-used keys can push out quiet users, who then cost what they did before.
- **A key that comes alone** goes to AWS-LC, and waits until there are tables to make in all lanes. By calculation, making one at once would let thrice-used keys cost half as much again.

## What each change gains

```
mvn -q -pl foundation/crypto -am test-compile && ./tollgate --version
java @dist/lib/validator.options -Xmx1g --add-modules jdk.incubator.vector \
  -cp 'foundation/crypto/target/test-classes:dist/lib/*' tollgate.crypto.SignatureBench 4711
```

The three versions ran side by side, three times, with 0.5.0's JVM options, and every verdict was checked. "Uneven" is 40,000 keys by Zipf's law,
after 192,000 signatures, when rare keys are still earning their tables.

| µs a signature with AVX-512: median (range) | Before, `d99d95c4` | Tables, `7bcd18aa` | And squares, `bca17324` | Bytes allocated |
|---|---|---|---|---|
| Uneven, 64 at a time | 19.8 (19.6 to 20.6) | 10.9 (10.8 to 11.4) | 10.6 (10.4 to 10.7) | 8,745 → 107 |
| Uneven, 8 at a time | 16.3 (15.8 to 21.1) | 14.6 (11.5 to 14.9) | 12.6 (12.4 to 12.9) | 8,753 → 142 |
| Uneven, 4 at a time | 40.1 (29.7 to 44.6) | 21.4 (20.1 to 21.6) | 17.7 (16.6 to 18.7) | 16,199 → 178 |
| Uneven, singly | 37.4 (37.4 to 49.8) | 38.5 (38.5 to 40.9) | 38.6 (36.9 to 39.7) | 832 → 977 |
| 500 busy keys, 64 at a time | 16.9 (16.6 to 17.0) | 9.4 (8.4 to 10.2) | 8.8 (8.1 to 9.0) | 8,746 → 18 |
| Fresh keys, 64 at a time | 16.9 (15.2 to 17.5) | 17.5 (16.5 to 19.4) | 15.7 (15.0 to 15.7) | 8,748 → 299 |
| Thrice-used keys, 64 at a time | 17.2 (16.2 to 17.5) | 17.8 (17.6 to 19.8) | 14.7 (14.0 to 15.2) | 8,747 → 719 |
| Fresh keys, singly | 38.9 (35.6 to 39.8) | 41.7 (37.5 to 41.9) | 41.6 (37.6 to 42.3) | 832 → 1,192 |
| Thrice-used keys, singly | 37.7 (34.7 to 41.5) | 40.4 (35.7 to 43.3) | 43.1 (42.3 to 48.2) | 832 → 1,613 |

The old code does the same work whatever the keys, so 17 is the fairer figure for its full lanes. With `-XX:UseAVX=2`, in one run, uneven keys took
28.6, 17.8 and 15.9 µs, and fresh ones 26.5, 28.7 and 23.2. Tables alone make fresh keys a little dearer, and the routine for squares pays for that.

Tables alone were also timed against their parent on a quiet machine, in turn, three times. It was an AMD EPYC **with AVX2 only**.

| µs a signature: median (range) | Before | Tables |
|---|---|---|
| Uneven, 64 at a time | 36.5 (33.7 to 38.1) | 20.2 (18.9 to 25.9) |
| Uneven, 2 at a time | 46.0 (44.2 to 46.5) | 36.0 (35.2 to 36.5) |
| Uneven, singly | 44.1 (42.9 to 45.9) | 48.3 (47.1 to 48.6) |
| Fresh keys, 64 at a time | 36.2 (34.7 to 40.1) | 37.2 (36.3 to 38.1) |
| Thrice-used keys, 64 at a time | 35.3 (34.9 to 42.0) | 37.5 (36.7 to 37.7) |
| Thrice-used keys, singly | 45.3 (42.3 to 53.0) | 49.7 (49.4 to 51.0) |

## Fuller lanes

A small block that is not yet final now waits up to 10 ms for others (`BlockChecks`, `5e99713e`). A final one never waits. These are ranges over 10-second spans at one of four validators,
with regional delays, 200,000 purses and `load --rate 833 --seconds 80 --then 3000:45`, less the first two spans. So many keys were still new.

| | Before | Tables and squares | And gathering, two runs |
|---|---|---|---|
| 833 a second: signatures in a check of blocks | 1.9 to 4.2 | 2.6 to 3.3 | 10 to 12 |
| Their share that went to AWS-LC | 28 to 68% | 29 to 37% | 3 to 5% |
| µs for each | 37 to 49 | 41 to 46 | 25 to 29 |
| 3,000 a second: µs for each | 22 to 24 | 20 to 21 | 15 to 19 |
| Bytes allocated for each | 8,800 | 230 | 220 |
| 3,000 a second, at the door: µs for each | 29 to 32 | 26 to 29 | 22 to 27 (first run) |
| Clients' p50 and p99, ms | 466, 823 | 429, 740 | 453, 1,009 and 440, 998 |

The first column's machine was half as busy as the others'. The other runs' audits were clean. **The budget of 12 µs is met in the benchmark, and not yet in a real validator.**

**The p99 needs a quiet machine.** It was higher in both runs with gathering. Their waits over a second fell in the cold first five seconds, and once in the last five.
A pair run side by side overloaded its cores and settled nothing (4.1 s with gathering and 2.6 without). A last pair, run in turn with a new seed, gave 673 ms with gathering and 762 without.
By design, gathering leaves at most 5 KiB to check when a cut becomes final.
It also lets the door learn of other lanes' spending up to 10 ms later.

Gathering shifted the simulator's timing, and a story in `HandoverCrashTest` failed: its validator had left the epoch before the fault was injected. Without gathering that happened
on 4 of 12 seeds too. It now picks the first validator to hold the last cut, with the same seed and assertions, and passes on all 12 both ways.

At 833 a second the door still checks two at a time, at 50 to 60 µs. Blocks' own signatures come singly in a committee of four, at about 65 µs. Neither was made to wait, since clients would wait too.

## The roofline

A product is 178 vector operations, and a square 127. With a table, eight signatures take about 855 products, 510 squares and 960 sums, which is 223,000 operations.
Zen 5 has four pipes for them, so that is 7,000 cycles a signature: 2.7 µs at the nominal 2.6 GHz. Loading entries takes 1,650 stores, or about 0.6 µs, and hashing a measured 0.4.

| µs a signature | Floor | Best round | Sustained on the busy machine |
|---|---|---|---|
| Verifying with a table | 3.7 | 5.9 | 8.8 |
| Making a table (308,000 operations for eight) | 3.7 | 5.5 | 6.9 |

| Not chosen | Why |
|---|---|
| Aligned limbs off the heap | Tried: a group took 100 µs against 45, mostly in loading entries |
| Limbs aligned by `-XX:ObjectAlignmentInBytes=64` | Tried: 42 against 45, and every object grows. We had expected split cache lines to cost far more |
| One inversion for many groups | It would save up to 0.8 µs, in long batches only, and signatures would share arithmetic |
| Six or eight teeth | A prototype gained little, for 4 to 14 times the memory |
| A single signature in vectors | 33 µs with a table, against AWS-LC's 28. The race decides this on each processor |

## One verdict

`SignaturesTest` compares with AWS-LC, with new and with kept tables: our edge cases in every lane, all 64 pairs of small-order parts in the key and in R, spoilt
signatures, and threads that share too small a cache. `ScalarTest` aims at multiples of the order, which random digests never come near. Planted faults in the reduction, the square,
the check on S and the cache failed these tests. C2SP's 914 CCTV cases (86 valid) and 300,000 seeded signatures, three eighths of them spoilt, were run once with four lanes and once with eight. No verdict differed.

## No room was found for 0.9.0

Signatures are the largest stage of a service call, at 12 to 19 µs by the machine, against a floor of 3.7. That floor is for a Zen 5 core whose four vector pipes serve one thread. These are the best hundredth of 3,000 rounds on a shared Zen 4, which has two pipes for full vectors, and whose other thread was probably in use. Like runs differed by a fifth.

| ns for eight lanes | As it is | Limbs on cache lines | And the loop unrolled | No bounds checks |
|---|---|---|---|---|
| A product, of 178 operations | 50, 58 | 62 | 46 | 68 |
| Eight signatures, of 223,000 | 66,000, 68,000 | 67,000 | 53,000 | 79,000 |

That is about one vector operation a cycle, whatever was changed; the third column was one run, within the noise. In a validator's profile the combs are 62% of the stage, lone signatures 9%, making tables 9%, the inversion 5%, hashing 5% and finding a table 4%. So only fewer operations would help. These were counted, and not built:

| Idea | By count |
|---|---|
| Six teeth, and thirteen for the base | 17% of the combs, or 2% of a call, for twice the memory. Both were tried for 0.8.0, and gained less than their count |
| Large tables for the busiest keys | 29% of their combs. The freight workload's users are too even, and two kinds of table would leave lanes empty |
| Five limbs of 51 bits | 25 products for 36, but each sum then needs a carry, and the wrap a second split: about 180 operations again |
| One random combination of a batch | It proves the cofactored equation. To give our verdicts it must also show each R free of small order, which costs more than the combs |
