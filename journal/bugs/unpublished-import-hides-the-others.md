# One unpublished import hides the flaws that the others show

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`AuditTest.anUnpublishedImportDoesNotHideAnothersFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`AuditTest.aNamesPresentCodeDoesNotVouchForAnotherPin`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** A built contract that is refused as `caller-lost` got a second import, pinned to a deployment that had not been sent. Online, the command then only printed `unchecked`, and went on.
Looking for the like, we found that an import was judged by whichever code had its name, though the pin was another. Then the audit raised no doubt at all.

**Cause.** The checks took the programs of all imports, or of none. `TollProbe.imported` did not compare pins.

**Fix.** Each import whose pinned deployment is found is judged by its code, and only the others are in doubt. That serves `deploy`, `sign`, `submit`, the check of tolls, and the review in `name` and `terms`.

**Cost.** The check of tolls cannot tell which import hands out a name. So it may refuse an offer that is too low for the known imports, and is meant for an unpublished one. Publish that first.
