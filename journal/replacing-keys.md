# Replacing keys

An address was the hash of its keys, so a key could never be replaced. When a model tried the exchange as a new user, a dispatcher left, and the refunds of 500 open bids went to the revoked key.

**The first key becomes a name, and a record says who signs for it.** Addresses, `caller()` and the merge do not change. Moving everything to a new address was the other way, but no one can list all the stacks, seats and rows that mention an address.

| Question | Choice | Why not the other |
|---|---|---|
| Where are the signing keys named? | In the intent, inside the id | Beside the signatures, a stranger's copy would shadow the real one. Queues store no signatures, so they could not check again |
| What stops a returning key's old files? | Each key has a serial: the version in which it joined | One number for the whole account would void the remaining owners' files at every change. A separate counter would need a read before signing |
| Refuse or drop what is not authorized? | Drop, before the cut is shared out | Anyone can sign bytes that name any payer. A refusal would use the victim's share, and debit it for a long window |
| And one that is queued? | A refusal at no charge | It has had a first receipt, so it is owed a last. Its tag is `no-room`, since clients of 0.7.0 read no new one |
| When is a change's version checked? | Before the cut, and again when it runs | Checked only when it runs, a revoked key could put a second change behind its own revocation in one cut |
| How large is the deposit? | That for eight owners, once | A deposit by size would make revoking depend on room in the ledger |

A signature counts for every account for which the intent lists its key. So the guards on sponsors and co-signers go through all of those accounts, or an owner who was asked only to pay fuel could sign the firm away.

Another lane's entry that names owners counts at the door as a stranger's until a cut has judged it, so that a lying lane cannot spend a victim's share with keys of its own. An entry by a revoked first key looks like any other, and still counts against its account until its cut drops it.

## Owners are accounts

At first an owner was a bare key, and [a replaced one still spent elsewhere](bugs/revoked-key-owns-elsewhere.md).

| Option | Verdict |
|---|---|
| Let the old key die everywhere, with no successor | It locks a firm out when its only owner changes phones |
| Refuse to replace a key that is listed elsewhere | It needs an index from key to account, and a stolen key could not be revoked |
| Make the owner one more signer of the intent | No new format, but `isJoint` and the programs that read their signers would see a stranger |
| Name the owner's own approvers in a clause | Chosen. The check still reads only records that the intent names |

A seat counts only for those named before it, so one pass settles it and no circle can vouch for itself. A new owner cannot join through the account that it joins.

## Circles

At first only the command refused to drop the last owner that has a key, and a model tester locked two accounts through the library. Then the ledger searched the state before the cut, and [two changes in one cut](bugs/owners-close-a-circle.md) still closed a circle.

Suppose that keys can sign for every account, and for one account's next owners without that account. Then they can for every account after the change: whoever rested on the old owners now rests on the new. So it is enough to judge changes one at a time, as long as a search that gives up says no.

| Option | Verdict |
|---|---|
| Let one change run in each cut | Strangers could keep a stolen key from being revoked |
| Delay a change whose search meets another change of its cut | It keeps the search before the cut, but an owner who changes in every cut holds the firm up |
| Have enough of the next owners sign, and search nothing | An owner could no longer leave alone, and two handovers in one cut still close a circle |
| Search when the change runs | Chosen. Each read counts toward the cut's time, where the earlier search was free |

Each owner has its own 32 look-ups, or one could block the others' changes with a long chain. A change that drops no owner and raises no threshold searches nothing, so nothing can block revoking a limited key or cancelling a recovery.

An owner's own change can leave a firm needing more than a deployment's 16 seats or signatures, and no index leads from it to the firm. That locks nothing for good: the same keys can take over the accounts from the bottom up, as the test does with a chain of 40.

## Cost

Accounts that use none of this should pay at most 2% for those that do. Separate runs on a shared machine differed by 40%, and hid the answer. So `bench ledger --beside-accounts N` gives each cut to three ledgers in turn: one in which N strangers have replaced their keys, and two in which none has. The third is a control.

These are with `--purses 200000 --beside-accounts 20000`, on one thread. The control is in brackets.

| Design | Services | Plain |
|---|---|---|
| One batched read for each signer, by the wall clock | +6.9% (+1.4%), and +6.1% (+0.1%) beside one account | -0.1% (-0.2%), but +5.7% (-1.0%) beside one |
| A filter of 2 MiB, by processor time, two seeds | +2.1% (+0.8%), +2.2% (+0.8%) | +0.9% (+0.3%), +0.8% (-0.3%) |
| A filter of 512 KiB, asked before anything else. Chosen | +1.3% (-0.4%), +0.6% (-0.1%), and at the release +0.2% (-0.1%) | At the release, -0.3% (-1.0%) |

The last row made two changes at once, and they were not measured apart. With a million accounts the filter lets a fifth of other signers through, so by these figures it would need to grow.

A filter that only cuts kept up would be wrong after a leap or a snapshot, and a revoked key would then spend at that validator. So the state has a **roll**: four bytes of each such address, in the order of their first change. Records are never removed, so a ledger follows the roll by its length, however its state arrived.

The load replaces no keys. The audit follows whatever changes anyone sends beside it, which `AccountsUnderKillsTest` uses.

## Under kills

A model ran each part once on four real validators on one machine. Unless the row says more, it killed one with SIGKILL while a step was under way, and started it again before the next. The audit of all 19,541 receipts was clean, with 35 changes of keys.

| Part | Client | Seen |
|---|---|---|
| Three passkeys in turn, each with a limited key | TypeScript, in Chromium with its virtual authenticator | Each replaced key's payment expired. Of 8 payments of 300 on an allowance of 1,000, 3 ran each time. The payee had the exact sum |
| An outside signer, of P-256 and of Ed25519, alone and together | The command, with OpenSSL | All 8 steps ran once, and the replaced key was not authorized |
| Revoking a key with 300 and 521 queued calls | TypeScript | All were refused at no charge, though their import came a few cuts later |
| Four recoveries, after a real hour, for most of which all validators were down | The command, and TypeScript | Each finished, with one, two or all four validators killed as it was sent. Earlier keys and limited keys were not authorized |
| A recovery that was cancelled, and one that was proposed again | The command, with no kill | Neither could be finished, and the new proposal had a new delay |

[`KeyChangesTest`](../tools/sim/src/test/java/tollgate/sim/stories/KeyChangesTest.java) repeats the recovery and the queued calls in the simulator.

**An account's own calls can hold its change up.** An owner's key sent 700 calls that waited for an import, and so filled the payer's place in the queue. A change that the same purse paid for took 22 s, and one with a sponsor 0.55 s.
We left that, since a thief with an owner's key has quicker ways. A limited key cannot wait for imports: while one was sending up to 600 refused payments a second, revoking it took under 0.2 s.
