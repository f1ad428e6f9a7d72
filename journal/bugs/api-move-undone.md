# A founder's move of its API alone is undone by the first change of committee

- Ids: none
- Status: open
- Found by: a model developer, as what is left of [a tester's find](moves-against-changes.md)
- Test: none yet
- Exposed: networks that have had no handover, where a validator's API moves between a change's proposal and its submission
- Meanwhile: propose the change again after the move, or edit `addresses` after the handover

**Cause.** The change carries the addresses that were in the file when it was proposed. `submit` refuses it if a peer address has moved since. It cannot do the same for an API, since a submitter may reach those through a proxy.
