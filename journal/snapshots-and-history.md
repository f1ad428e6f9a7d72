# Snapshots and history

## Coming back with an empty disk

The goal is to vote again within 20 s, at 833 deployments a second with 2 million purses. A snapshot is 82 MB.

| Design | From the kill to voting | Of which replay | Measured on |
|---|---|---|---|
| The newest snapshot on peers' disks, taken each minute | 49 s | 26 s, for 1,030 cuts | 16 validators, load average 130 |
| **Peers pin their present state when asked, and serve it from memory** | **6 s** | 0.5 s | 8 validators, load average 45 |

Both ran on a shared 32-core machine with no pinning, so the totals do not compare, and one slow core will take several times longer.
The replay does: a snapshot from disk is up to 75 s old, and a cold JVM replayed only about 2,000 deployments a second while 833 more
arrived. The second run used 17 s of CPU until it served clients, after 11 s; the rest was fetching old receipts.

More frequent snapshots would have halved the replay and doubled every validator's writes, for an event that is rare. A pinned view costs
nothing until someone asks. The price is that a liar can keep asking, so a view lives a minute at most. The first design stays as the
fallback, and for restarts.

Every chunk is checked against the certified state root, so a liar can cost only time. How much is in [slow-snapshots.md](slow-snapshots.md).

## Reads wait for their certificate

A certified balance needs the state at a certified height, which is a few cuts behind the ledger. Pinning a view at every cut would answer
at once, but every cut would copy what it changes, about 100 KB at the peak. Reads run on the live ledger instead, and wait one round of
votes. Receipts are the main job, and pay nothing for it.

## History's index is on disk

An hour at the peak is 3 million receipts, each with an id and about three topics. At eight bytes a key that is about 100 MB in memory, a
quarter of the goal, and a restart would have to scan 1 GB to rebuild it. So each 16 MiB volume ends with its own index, and only a 4 KB
directory stays in memory. A receipt takes about 330 bytes, and 40 more in the index.

That is also why history does not use the consensus log's format, which is scanned on opening and grows at one end only. History grows
downward too, while it is fetched from peers.

Only certified heights are written, so nothing is ever taken back, even after a drift.

## Not every height has a certificate

A receipt's proof is the chain of checkpoints up to the next certificate. A validator that replays a minute of cuts would hear only the
newest certificate, hold a minute of results in memory, and give proofs of 1,200 checkpoints. It asks its own disk or a peer for one
every 32 heights. Fetched history keeps one in 32 as well: checking all of an hour's would take over a minute of CPU, and an unchecked one
would let a liar spoil our proofs.

## Found under overload

At 12,500 a second, waits passed the clients' patience, and each resend looked its id up in history. The cache held 2,000 receipts, which
was less than one cut, so each look-up decoded a whole cut and took a third of a core in all. The cache now keeps at least eight cuts.

## Ready means all retained receipts

At first a validator was ready once it held the last ten minutes of receipts, the longest that a client retries, and fetched
the rest at leisure. But operators replace the next disk as soon as the last is ready, so a quick round of replacements could
have erased older receipts everywhere, and only a field that the API did not show said when to wait. Now it is ready only with all
that it should retain. That delays its answers by the time that the backfill takes, and does not delay its votes.

## Serving before it is ready

That delay was a minute after ten minutes of load, and three after thirty. A faster backfill could not fix it, since history may be
2 GiB. But a new deployment needs no old receipt: the ledger remembers the ids that it has judged. So a validator that is up to date now
serves in the phase `filling`, and only *readiness* waits.

The danger is in saying that something does not exist. `expired` already needed a span with no gap over the whole window, so that stands. Of
the questions to history, it answers those that no older receipt could change, and says `not-ready` to the rest. A resent deployment whose
receipt lies in the gap stays pending there, and its client asks another validator.

Four validators on one pinned core each, with 30 to 40 minutes of history, at 833 a second. Seconds from the kill, in three wipes:

| Voting | Serving | A new transfer's receipt from it, the command's start included | Ready |
|---|---|---|---|
| 13.6, 14.1, 15.0 | 13.8, 14.4, 15.3 | 15.2, 15.5, 16.5 | 191, 225, 256 |

The backfill has one batch in flight, and each of these validators has its peers in other regions. With a peer nearby it should be several times
faster, which was not measured. The last two wipes were in one load, whose audit was clean; the first was not audited.

## Does background work show in the wait?

Hardly. Over 24 minutes on four validators, I grouped waits by their second within the minute, and took the median over the minutes. The p99 was 491
to 495 ms while snapshots were written, and 481 to 490 otherwise. At up to 6,000 a second, writing history was 1.5% of the samples of
Java code, so its second encoding of each receipt stays.

Three things were changed even so, since at 300 validators they happen everywhere at once. Their effect was not measured.

- Each snapshot takes a random 9 to 15 s, so that the last sync, and the deletion of the old file, do not coincide. Starting at random would
  pin the view for longer, and its copies are the largest part of memory that we can choose.
- A validator tells 20 peers a second of its new snapshot. Telling all at once was 90,000 frames at 300, and a million at 1,000.
- A resent deployment whose receipt awaits its certificate is not looked for in history. A vain search reads a bucket of every volume, which
  took 0.6 ms with 33 volumes, several times the whole cost of a deployment.
