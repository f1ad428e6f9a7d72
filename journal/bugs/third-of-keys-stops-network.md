# A third of the keys can stop every validator for good with a short certificate

- Ids: N12
- Status: fixed
- Found by: a model reviewer
- Test: [`ShortReceiptsTest.aFullCertificateThatContradictsAShortOneStopsOnlyWhoeverServedIt`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java)

**Cause.** `ForkWatch` took a peer's short certificate that differed from a full one as proof of a fork. 102 keys of 300 can sign one for any result.

**Fix.** A peer's claim needs a quorum. A validator still stops if it has itself served a short receipt that a quorum then contradicts.
It shows both certificates to its peers every 2 s, and each of those raises an alarm in its log, status and metrics. The first fix left that out: peers dropped the evidence in silence, which a model checker noticed.

**Cost.** A wrong short receipt no longer stops the others. Validators of 0.4.0 still stop for one. That a split can give two short answers is a property of the form, which must be asked for.

## Why the old promise cannot be kept

Release 0.4.0 promised that a full certificate which contradicts a short one stops the network. That cannot hold together with "a third of the keys cannot stop it", for as long as there is a short form.

Take two runs. In the first, 102 honest validators drift alike, one of them serves a short receipt, and all then rebuild and sign the right result. In the second no one drifts and no receipt is served,
but someone has those 102 keys, and sends just what the drifted sent. The other 198 get the same messages in both. If they stop in the first, they stop in the second.
More evidence does not help: the finalization is public, and whatever the server adds is signed by one of the 102 keys. A client's complaint can be made up too.

Only the server knows which run it is in, so only the server stops. The stop never undid anything: in both releases the wrong receipt is already in its user's hands, and the full certificate stands.
The alarm still reaches every operator, and a third of the keys can raise it falsely only by signing the proof that they are faulty. There is also a stopped validator with `fork-evidence.txt`, and a default under which no such receipt is taken at all.
Validators could keep both promises by never serving the short form, but users who have asked for it would then lose it to keep a promise about it.
