# `host start` drops an operator's settings, pins old ports, and reports a dead validator as started

- Ids: `upkeep/host-start-discards-settings`, `operator/host-keeps-old-ports`, `operator/host-start-false-success`, `break-saved/host-start-drops-edited-listen`
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`FoundingCommandsTest.aHostDoesNotTakeAnotherProcessAtItsPortForItsValidator`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** `archive` and `apiTls` vanished from the config at each start. A change of address did not take effect at the handover. And the command exited 0 when another process answered at the port.

**Cause.** It wrote the file anew from its flags, with the ports of that moment, and took any HTTP answer for its validator's.

**Fix.** It sets only the three paths, and what is given anew. The new setting `listen` holds the address without a port. A file that lacks it was written by an earlier release, so the addresses that it wrote are dropped. The first version dropped edited ones too, which a model tester found.
A started validator counts only once its own log says that it listens. The probe speaks TLS if the config does, and trusts the config's certificate.
A `--data` that is empty is refused while the config's folder is in use, since the validator would otherwise start as a lost disk.

**Cost.** Release 0.4.0 refuses a config with `listen`.
