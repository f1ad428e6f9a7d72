# Who verifies a signature

**The problem.** Ed25519 was the largest single cost of a deployment. By `perf`, on four validators at 9,000 a second, it took
about 45 of the 170 µs that each validator spent. Everyone verified everything.

## Verifying faster: no gain

Microseconds for one operation, the best of eight rounds of 4,000 over 500 keys, on one core:

| | Verify | |
|---|---|---|
| AWS-LC through Corretto, parsing the key each time, as we do | 30.9 | |
| The same with one key, parsed once | 29.3 | the most that a cache of parsed keys could save is 5% |
| Bouncy Castle, with each key's point decoded beforehand | 61.4 | and its rule is not ours |

Two more were ruled out without building them. **Batch verification** needs the cofactored equation, and the pinned rule is the
cofactorless one: a batch can accept what a single check refuses, so validators could disagree. **Tables for busy keys** are in
neither library, and we do not write curve arithmetic of our own.

## Fewer verifiers

| Scheme | Each verifies | |
|---|---|---|
| Trust the lane's owner | 1/n | One liar steals. No |
| A notarize vote also says "my share was good" | 2/3 | Any quorum must hold an honest verifier of each block. It also puts the checks before the vote, and changes the protocol |
| **Endorsements, sent to everyone** | just over 1/3 | Built (7f95819). No stored byte or hash changes, and an older validator ignores them |
| Endorsements added up by relays | just over 1/3 | The only kind that suits 300. It needs BLS sums for each block or cut, and BLS is already the loop's largest cost. Not built |

An endorsement says "I verified every signature in this payload". With more of those than there can be liars, one is honest, and
a validator skips the signatures and checks the rest. [The manual](../docs/validator.md#who-verifies-signatures) has the rule.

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
