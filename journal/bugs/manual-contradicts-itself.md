# The manual contradicted itself
- Ids: X2, X3, X4, X5, X6, X7, X8, X9, X10, X11, X12, X14, X15, X17, X18
- Status: fixed
- Found by: a model that listed the promises of 0.4.0
- Test: none: it is prose

Each page had been mended alone when the product changed. [X1](door-calls-invalid-what-can-run.md), [X13](false-pin.md) and [X16](faults-lost-from-receipts.md) were bugs in the code.

| Id | The two claims | Settled |
|---|---|---|
| X2 | A full ledger holds a half, a third, or 32% to 40% of the supply | The whole capacity costs half. Filling it costs 32% to 40%, and `ledger/state/README.md` says why |
| X3 | No client sees a drifted result; a short receipt can be one | The full receipt is the default, and `network/validator/README.md` names the exception |
| X4 | Past the fault limit the network stalls; it can fork | The README says both |
| X5 | A refusal is free; one with a long window has a unit held | It spends nothing, and the promise names the deposit. The audit's workload signs no long window |
| X6 | An accepted run never aborts; it can fault as `no-room` | [It no longer can](strangers-cause-no-room.md). A send whose toll is short is left out, and the run goes on |
| X7 | Rounds of 300 blocks of 2,000; a cut of 2,048 | Blocks are that large, and a cut judges 2,048. `network/consensus/README.md` says that the rest come later |
| X8 | No silence passes 2 s; a handover pauses longer | The promise stands, and [the pause](handover-pause.md) is a bug |
| X9 | A lying leader costs one, two, three or five seconds | `network/consensus/README.md` has the usual times and `promises.md` the bounds. [Liars in a row](leaders-in-a-row.md) are a bug |
| X10 | A recovery needs over a third of the disks; exactly a third | 100 of 300 is right, and the changelog was wrong |
| X11 | A committee of 4,096; changes of about 550 | Both hold, and `network/consensus/README.md` says so |
| X12 | Clients of 0.3.0 keep working; some of their uses break | The changelog points to its own exceptions |
| X14 | The deposit is shown before signing; it is worked out at acceptance | Its most follows from what is signed, and that is what is shown |
| X15 | Printing cannot stop the network; it can fill the disks | [The disks no longer fill](flood-fills-disks.md) |
| X17 | A lost disk needs only the key; it needs the network file too | `operations.md` asks for both |
| X18 | A source keeps its bytes; some prove to others | `calculus/kernel/README.md` names the exception: a release that mends what the bytes meant |
