# A sound plain program with a stack in a map could be refused as unsafe

- Ids: none
- Status: fixed
- Found by: a model tester, trying the shared audit
- Test: [`AuditTest.aStackInAMapBesideACallersNumberIsNoFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`SoundSourcesTest`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java)

**Seen.** A map literal holds a stack beside a caller's number. `prove` takes it. `submit` refuses it with "may not be a name to listen on", and so does `deploy` if it has an import. Release 0.6.0 refused only its built file.
Of about 960 sources, only that shape differed.

**Cause.** In bytes, `Hazards` sees the receive that the prover adds for such a stack, and takes the map's item for a caller's name. `Audit` now checks bytes in more commands.

**Fix.** `OwnItems` follows the map back to the terms that made it. If only the program's own names are ever put under that key, the channel is no caller's. Marking the prover's receives in the bytes would not do, since anyone could write the mark. We kept the wider audit, since without it [a stub import](from-file-hides-the-real-import.md) let a stranger take money.
