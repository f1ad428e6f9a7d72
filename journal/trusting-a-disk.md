# When a restarted validator trusts its disk

## The problem

In a stall, a restarted validator used to vote from its log after 12 s of silence from the rest. A third of the disks, restored to an earlier moment, could then certify a second history with the validators that had missed the first.
The defence was to notice restored folders by their files' times. Model testers got round it [again](bugs/restored-backups-fork.md) and [again](bugs/restored-copy-unnoticed.md), last with `rsync -rc`, and each time a certified payment vanished.
[An image cannot be noticed at all](bugs/restored-images-fork.md). So a promise had to go: that no number of crashes ever needs an operator.

## The rule

It votes once over a third are ready, or nine-tenths have answered and are not lost, or its operator says so. The argument is in `DiskTrust`. No frame changed, so a network upgrades one validator at a time, and is guarded once those that still outwait silence make no quorum.

| Answers needed, of 300 | Restored disks that fork it | May stay down after a blackout |
|---|---|---|
| 201 and 12 s, now `outwaitSilence` | 102 | 99 |
| **270** | **171** | **30** |
| All | 201 | 0 |

Waiting for all would call operators after every large blackout, since some machine always stays down. Under ten validators, nine-tenths is all.
The old rule also went on once everyone had answered. That forks if the only witness has lost its disk, so lost disks do not count. The price is that a blackout of four which destroys one disk needs operators.
Commit `6210625b` tried to avoid that price by leaving lost disks out of both sides of the nine-tenths, since then there is no one to wait for. It lost: of four, with two restored, the only other witness wiped and the fourth away at the time, history forked again with no one asked.
The two cases look the same from inside, and only an operator knows whether disks were restored.

## Where no one is ready

These are within the fault limit, or already have the operators' word. They keep the old wait of 10 s.

| Case | What says so | Rejected |
|---|---|---|
| A launch, or a joiner's first start | A name in shared memory, from `format` to the first vote | A disk that has never voted: an image taken after formatting would start a second history from the genesis. A flag on the first start: it breaks every launch script, and ends up in a unit file |
| A handover | The process could vote before the epoch ended | The age of the epoch alone: a move that takes over 10 s, with one of four down, then waits for ever. `PlantedBugsTest` shows it |
| A joiner that followed | [A quorum signed its nonce](#a-joiners-challenge) before the epoch ended. It needs no wait | Its readiness, which [rests on a clock](bugs/slow-clock-gives-a-restored-joiner-a-token.md) |
| A recovery | Every named survivor has answered | The order alone, which is a file, and so comes back with a backup |

## A joiner's challenge

A member that was ready before a handover knows that its key has not voted since. A follower sees only certificates, which may be old. So joiners waited as restarts do, and [two](bugs/many-joiners-wait-for-an-absent-member.md) [changes](bugs/one-restart-at-a-replacement-needs-resume.md) within the fault limit stalled.
Now a follower with a formatted disk sends every member a nonce, which a member signs only while it is ready and has not run its epoch's last cut. The argument is in `Challenge`.

| Weighed | Why not |
|---|---|
| Over a third of the signatures | Liars and members that missed the end can be that many |
| Unsigned answers | An API may be plain HTTP behind any proxy |
| The nonce in a deployment | It needs a purse, or new rules |
| Members remember followers, and tell them after the handover | Strangers could fill that memory, and leavers have no link to say it on |

A follower with `--only-sources` asks those alone, so it gains only if they are a quorum. Whoever holds [a past quorum's keys](bugs/retired-keys-deceive-old-clients.md) can deceive a joiner that was restored to that epoch, as they can a client.

## Machines that stayed up

Most restarts of many are crashes and upgrades, so we tried to spare those the operators. Before a vote left, its place in the log went to shared memory, and a log whose last vote lay there waited only 10 s for the silent.
It worked, and was undone. A model tester stopped two validators of four, took images, ran them on 0.6.0, which leaves no trace, and restored the images. They fitted their traces, and forked history with no `resume`. A key that runs on another machine meanwhile does the same, and no memory of one machine can see that.

So a trace may only speak against a disk. It holds the last vote, and [the time that has passed](bugs/slow-clock-after-all-processes-stop.md).

## What speaks against a disk

**Proof makes it lost.** A disk that lacks a vote of its key's is lost, whoever shows the vote: a peer, `KEY.voted`, or the trace. A vote in a later epoch is such a vote, unless the disk has noted its move there.

**Suspicion makes it no witness.** A copy may be current, so it is not lost. But it says in its answers that it is a copy, and counts towards no one's nine-tenths, not even its own.

| Tried or weighed | Why not |
|---|---|
| A trace of the epoch alone, which barred that epoch | It missed restores within an epoch, and [had no way out](bugs/mended-fork-leaves-a-mute-validator.md) |
| No trace, only marks on disks | `rsync -c` of a whole folder takes them along |
| A trace on the machine's own disk | An image takes it along, and a key on another volume already gives as much |
| A copy answers that it is lost | It needs no new frame, but a quorum of current copies could then never be resumed |
| Only copies distrust copies | It spared operators after a move, and [a tester forked it](bugs/noticed-copy-bears-out-images.md) |
| Every restart of all needs operators | It alone stops [images](bugs/restored-disks-can-still-fork.md), and gives up power cuts |
| Deleting a trace when its validator stops or leaves | That is when it is needed. A key has one, of 4 KiB, until the next reboot. Only throwaway networks delete theirs |

## The operator's word

`tollgate resume` renames a file whose random name the waiting process chose, so one that a backup brings back means nothing. An API route would need authentication that the API lacks.
A socket in the data folder limits its path to 108 bytes, and trips tools that copy it. A signal cannot answer that the folder is a copy.

## What was deleted

[The two guesses about folders with no mark](bugs/unmarked-folders-misjudged.md). The mark of birth stays, and so does the check for a log older than its own birth: `outwaitSilence` and `committee recover` have no other guard.

## What remains

[Images on rebooted machines](bugs/restored-disks-can-still-fork.md), and operators who resume them.
