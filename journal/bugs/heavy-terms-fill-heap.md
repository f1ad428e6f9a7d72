# Reading stored terms back runs a validator out of heap, or stops it for seconds

- Ids: `ledger/nested-quotes-kill-network`, `proofs/nested-quotes-fill-heap`, `proofs/open-names-fill-heap`, `proofs/state-page-fills-heap`, `programs/state-query-kills-a-validator`, `proofs/quote-reload-stalls`
- Status: fixed
- Found by: three model testers
- Test: [`HeavyTermsTest`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java)

**How it showed.** One deployment ran every validator out of heap, and again at each restart. One unsigned read killed the validator that was asked.
A peek of 3 tokens stopped the network for 10 s.

**Causes.**

- A stored quote is only its captures. Reading it rebuilt the parts of every level of every copy, with no meter.
- Decoded lists take up to 12 times their weight, and all that a cut or a read had loaded stayed decoded.
- The merge decoded a whole term to learn an open name's type, with no limit. A state page did so for each term that it passed over.

Looking for the same mistake found four more. Each of a batch of some 300 deployments could overrun its slice by a page of 4 MiB.
Loading a page checked every program that any of its terms named. Each cut loaded every program that any delayed deployment imports.
And while many were delayed, the door loaded the imports of every submission, only to see that they exist.

**Fix, under any rules.** These change no result. See [the working set](../working-set.md).

- A quote is weighed from a `Blueprint` of its code, and its parts are built only if something looks at them.
- Large values, built parts and the bytes of heavy pages live in a `WorkingSet` of 48 MiB, and are read again if they have been let go.
- An open name's type is read off the term's `Heading`. A program is checked only when a term that needs it is decoded.
- A state page and a search for holdings stop after a million ticks, decoding included.

**Fix, under rules 5.** Decoding and building count as work. A batch stops serving once the cut has overrun. An open name's type is [filed in its index](open-names-queue-stalls.md).
The merge's loads for open names and for delayed imports have [limits](../../calculus/machine/README.md#limits).

| History of `HeavyTerms`, under rules 4 | Most that a cut allocates in 0.4.0 | Now |
|---|---|---|
| Wrapped quotes | 1,692 MiB | 14 MiB |
| Chained quotes | 2,898 MiB | 20 MiB |
| A quote of 8,000 `Nil`s | 10,020 MiB | 5 MiB |

Five of seven histories run 0.4.0 out of a heap of 192 MiB. All seven now give in that heap the ticks, reports and records that 0.4.0 gives in 12 GiB.
So did 191 worlds of the tester's random programs, given more quotes, and 128 of them again with a working set of 6 KB.

Devnets of 0.4.0 were killed with wrapped quotes, with chained quotes and with open names. Started with this release and the default heap, each paid a transfer within 11 s, and went on to rules 5 with no drift.
[Two more ways](rules-4-cut-outgrows-heap.md) were mended later.

**Cost.** A cut that holds over 48 MiB decodes some values twice. Under rules 5 a program is refused as `no-room` if 32 MiB that rules 4 parked wait on the open names that it declares.

**What failed.** Counting decoding against the limit on loads made a receive `crowded` that 0.4.0 served, so decoding has a limit of its own.
