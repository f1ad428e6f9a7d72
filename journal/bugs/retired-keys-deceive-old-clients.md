# Keys of a past committee can deceive a client with an old network file

- Ids: K31
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** A quorum of retired keys deceives a client with an old file. 102 keys of any past committee forge a short receipt for one who does not know the window.

**Cause.** A client trusts the committee of its file. See [network/README.md](../../network/README.md), [docs/promises.md](../../docs/promises.md).
