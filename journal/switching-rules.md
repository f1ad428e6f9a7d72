# Rules that switch on by themselves

## The problem

Up to 0.3.0, new rules needed a time in every operator's network file. A network kept its faults until all had edited it, and one who forgot
learnt of it by drifting. Each version added a field, a stamp on the disk, and branches in the machine: 3 versions had put 9 tests of the
version into 6 classes. Rules 4 rewrite much of that machine.

The first switch is the hard one. Until it happens, validators of 0.3.0 are in the network, so no byte that they hash may change, and their
clients must verify receipts after it.

## Keeping the old rules

| Option | |
|---|---|
| Branches in one machine | What 0.3.0 did. Every later change must keep both paths right, and deleting the old rules means finding every branch |
| Load the released jar in a class loader | No second source, but two copies of every shared type, and a binary in the repository |
| **A frozen module** | Chosen, as Sui cuts its execution layer. The live machine has no branch, and the old rules go by deleting a folder |

The module shares values, primitives, the checker, the merge and the store, so a change there could still split a network. `ReplayTest` guards that
with five histories that the built release produced, 1,178 cuts in all: the examples mixed with hoarders, at the usual budget, in a crowded ledger and
with starved slices; the machine's scenarios at slices of 3 to 12 units, so that a changed cost moves a result; and the lodgings of 0.2.0.
It holds only what those programs reach. 20 of the scenarios' programs could not be deployed on their own, and are left out.

The switch migrates the records in the store and then opens the new rules from the store, as a restart does. That reads the terms twice. In return
a validator that ran through the switch cannot differ from one that loaded a snapshot.

It is one pause, in proportion to what programs keep. These are rooms that 0.3.0 filled to its ceiling, with the store in memory, on a cold JVM and a
shared machine, while the live machine still kept all its terms in memory:

| The room of rules 3 holds | CPU of the switch | Heap of 512 MiB, old terms still held | 384 MiB, old terms let go first |
|---|---|---|---|
| 9,682 auctions | 4.3 s | enough | enough |
| 4,682 messages, most with 16,000 characters | 2.4 s | out of heap | enough |
| 126,646 small messages | 6.8 s | enough, but not 384 | enough |

With the live machine on disk, the same three switch in 384 MiB with 1.4 to 3.4 s of CPU. After that rewrite only two small classes were still the same in both
machines, and are shared again. About 7,900 lines stay frozen.

## Where the version lives

A released client decodes a checkpoint, encodes it again and hashes it, so there is no room for a field.

| Option | |
|---|---|
| A record in the state | The checkpoint alone does not show it, and records have no proofs |
| A spare child of the state root | The first plan. Showing it takes three more hashes beside every checkpoint, and a change to the snapshot's manifest |
| **Half of the pairing hash** | Chosen. No client interprets that field, and the state root covers the whole hash anyway. Every receipt then shows its rules, and a snapshot's head names them before a chunk is read |

The mark has 112 fixed bits. A short one would do against chance, but users steer the pairing hash, and could grind a checkpoint of rules 3 that
claimed to be of rules 4.

## Counting support

| Option | |
|---|---|
| Announce in blocks, and tally in the state | Rules 3 have no place for the tally, and without one a validator that loads a snapshot would switch at another cut |
| Announce in the links' hello, and switch locally | Validators would not agree on the cut |
| One aggregate BLS signature | 100 bytes in place of 32 KB for 300 validators, but all must sign the same words, so announcements could not expire each in its own time |
| **Signed announcements by gossip, and one certificate in a block** | Chosen. The decision is a function of one final cut |

0.3.0 holds a lane back for any entry that it cannot read, and rejects frames of unknown kinds. An announcement therefore travels as a piece of the
snapshot at height 0, which it decodes and passes over. It sees a certificate only when it is being left behind, or from a liar.

**The threshold.** Everyone, or a quorum that has waited. Sui's five-sixths would let one dead validator of four block every fix. A quorum at once would
let liars complete it while a third of the honest are still upgrading, and then stall the network by falling silent.

No threshold removes that case. Three honest upgraded validators and a liar who never announces look exactly like two, a liar who announces, and an honest
one that is never upgraded. The first must switch, so the second does too, and stalls if the liar then falls silent. The wait decides who is at fault,
and the stall ends with one upgrade: `SwitchingRulesTest` has both.

**The wait is each validator's own.** The first sketch had announcements carry their first time, and the wait as a constant of the protocol. A flag that says
"I have waited" is as safe, since a quorum must set it, and it lets operators hurry past a validator that they know is dead. The default of 3 days covers a
weekend. It is a judgement, not a measurement.

**Announcements expire,** which the first sketch lacked. Without that, a quorum of announcements could outlive its signers: one dies or goes back to the old
release, an old validator carries the network, and the switch would stall it. With expiry a liar could instead offer announcements that lapse while the
certificate is on its way, for ever. So a certificate is built only from those with 10 s left, and from the freshest quorum when one has waited.

Expiry also ends a cheap attack that the first build had: a valid certificate costs every validator a signature check for each member, and a liar could replay it
for ever without being held back. One that has expired by the last executed cut is now passed over unverified.

Announcing goes by the wall clock, and begins as soon as a ledger is loaded. Tying it to readiness or to executed time would let a flood under the old rules
put off the switch that ends it. For the same reason the certificate's own cut already runs under the new rules.

## The checker

Blocks are checked before their cut's rules are known, so the verdict must not depend on them. A program's first byte is its version, the checker accepts
every version that it knows, and each version of the rules names the newest that it runs. Rules 3 drop a newer program as if it were not in the cut, which is what
0.3.0 computes. A snapshot holds only programs that its rules admitted, so loading needs no gate, but the checker may never become stricter for an old version.

## On real validators

Four validators on one shared machine. `tools/upgrade` is the first row.

| Run | Result |
|---|---|
| 0.3.0 at 100 deployments a second from its own generator, upgraded one at a time | 10,000 sent, none unserved, the longest wait under 1 s in each of four runs. No drift or held lane, and a clean audit. The audit of 0.3.0 itself takes the deposits of rules 4 for overcharges |
| Three upgraded with a wait of 15 s, one left on 0.3.0 | The three switched and served. The fourth drifted, refused every snapshot by its version, and was ready 2 s after its upgrade |
| 0.3.0 out of heap after 1,000 deployments that print, then this release with 6 GiB | All were ready under rules 4 after 20 s, and 11 s in a second run |
| Founded on rules 1, taken to rules 3 by 0.3.0 under load, then upgraded | Refused until `rules3FromMs` had passed. Then it switched, with none of 10,200 unserved and a clean audit |

A validator of 0.3.0 cannot be told why it is left behind. Its refusal of the snapshot's version is the clearest thing that it can be made to say, and it
keeps it from taking up a state that it would run wrongly.
