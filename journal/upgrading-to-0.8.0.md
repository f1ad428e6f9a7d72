# Upgrading to 0.8.0, tried from outside

**The question.** Does a busy network of 0.7.0 reach 0.8.0 through faults with nothing lost, and do its users' programs go on?
A model tried it with only the command and the clients. **No run showed a loss, a wrong answer or a halt.**

All ran on loopback, on 11 cores that other work had saturated, at load averages of 75 to 210. So they say nothing about waits, and nothing about lost power.

## The upgrade

Four validators of 0.7.0 with 400,000 purses, a follower and an archive take two loads at once, of services and of plain contracts. These are open beside them: a plain auction and two escrows, two auctions as services, an asset, a service whose upgrade is posted, a haul that a timer will pay, and a payment that awaits its second signer.
0.7.0's command, its `events`, a TypeScript payer with its stream, and a Java feed run throughout.

1. The archive is killed, and it and the follower are upgraded.
2. Validator 0 is upgraded, and killed as it first loads its state. Validator 1 is killed and upgraded.
3. Validator 3 is killed, and returns as 0.7.0. Validator 2 is upgraded, killed, taken back to 0.7.0, and upgraded again.
4. Validator 3 is upgraded, and the first checkpoint of rules 8 sets off the faults in the table.
5. The contracts are finished, mostly with 0.7.0's command, and six balances are compared with what they must be. An owner's key is replaced.
6. Old receipts must verify with both releases, old cuts must be unchanged, and the followers' states must equal the validators'. Each load is audited, and the archive is replayed from the genesis.

| Build | Offered a second | At the switch | Receipts | Unserved | Result |
|---|---|---|---|---|---|
| `27cce010` | 3,000, with the regions' delays | All six are killed | 439,374 | 239,377 of 600,000 | Clean |
| `27cce010` | 2,200 | A validator and both followers are killed, and then another validator is wiped | 654,182 | 0 of 594,000 | Clean |
| `732b7f99` | 2,200 | All six are killed | 432,618 | 6,466 of 396,000, all in the load that spanned the switch | Clean |
| `243b3edc` | 2,200 | All six are killed | 447,693 | 0 of 396,000 | Clean |

The first run was far past what its share of the cores could carry. Its load ended before the switch, its kill in the first start came too early, and its Java reader did not compile.
In the second, the TypeScript client made 850 payments and heard each once, and the Java feed counted every receipt. One of 64 commands failed: it asked only the follower, while that was restarting.
In the third, that client made and heard 775, no command failed, and all validators were ready 33 s after the kill. The feed of 0.7.0 also read 576 `running` receipts.
From the second run on, loads of 60 or 90 s followed each other, with a pause as each ended and the next began. The fourth run's waits show no outage, so its switch and kill fell in such a pause. Only the third surely had them under load.

**One flaw.** A follower of 0.8.0 that has fallen behind asks its sources for changes. Those of 0.7.0 answer 400, so it logs that each has failed, and leaves it alone for a quarter of a second. It still caught up in 9 s. That has since been mended.

## 0.7.0's manual, on 0.8.0

| What | Result |
|---|---|
| The 73 commands of its tutorial and other pages | Each prints what the page shows |
| Its TypeScript and Java programs, with either release's library | All work |
| The same commands and programs, with 0.7.0's command and libraries on a network of 0.8.0 | All work |
| The same, with 0.8.0's on a network of 0.7.0 | All work but the sponsored call, which needs [the changelog's step](../CHANGELOG.md#upgrading-clients-and-scripts) |
| Its 59 examples and listings | 57 prove to the same bytes. `rent.rho` and `services/sealed-auction.rho` are refused for a `split … else ()`, and the changelog has their step |

## The README, the archive and the unit

The README's commands, but for `./tollgate test`, ran in a fresh clone: `demo` took 65 s with its build. The release archive was unpacked under a path with a space. There a service, an audited load, the 35 scenarios, and both packed clients' programs worked.

**`examples/tollgate.service` has not run under systemd,** which the machine did not have running. `systemd-analyze verify` found only that `/opt/tollgate` was missing. In its place, a validator ran under `strace` as `nobody`, with no capabilities, no home and an installation that it could not write.
It opened only the three families of sockets that the unit allows, and wrote only in its own folder, `/tmp` and `/dev/shm`. The unit's limit of 65,536 open files was below systemd's own, and below what a follower of 2 GiB asks for, so it was raised.

Account files, a P-256 key, saved proofs, a file to sign, a balance sheet, a scenario and a file of arguments were each written again as editors and spreadsheets would, about 310 variants in all. Each was accepted or refused as it should be, and no misreading was seen.
