# TypeScript replaces the pin that it is given, and signs for other code

- Ids: `clients/given-pin-is-replaced`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts), [`DeceptionTest.anUpgradeShowsByNameAndById`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A bidder saves `service.name`, which is an `Import` with its `pin`. The seller ends the service, and deploys one with the same label and types that keeps every bid. The bidder's program starts again, and calls `client.service(bindings, savedName)`.

**Expected.** A refusal, or a call for the saved pin, as with `tollgate call PUBLISHER@ID`.

**Seen.** No error. The bid is signed for the new service's id, and 5,000 go to the seller. The known bug is a call that gives no pin. This one gives it, and it is dropped in silence. The package has no other way to open a service by a kept pin, and the manual passes `shop.name` wherever a name is wanted.

**Cause** in 0.6.0 (read, and it fits). `pinned` at `clients/typescript/src/client.ts:534` takes only the publisher and the label, and puts in whichever pin the validators give now.

**Fix.** Every method of the client that takes a name compares a pin that comes with it, after the validators have agreed, so that none is blamed. Java's `ServiceMethod.find` takes an `Import` too.

**Cost.** None.

**The find's script** can no longer run: its service ends early, and under rules 7 [keeps its label](early-end-frees-the-label.md) until its declared end, in 2096. With that end 30 s away, and a wait for it, the script gives its label to other code, and the client refuses.
As it stands, it throws when `deploy other.rho` fails, before the client is tried. To pass it, that deployment must succeed, which is the theft of K1. So the script is wrong for rules 7.
The test "neither calls nor reads go to a later holder of the name" is as strict. Rules 8 never give a label again, so on a real network it joins an ended service's pin to a live label, opens the service by a name that was saved as JSON, and demands a refusal.
