# Receipts can be pruned after 20 minutes

- Ids: K5
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** Receipts can be pruned after 20 minutes, once 16 GiB of newer ones have come. A paid flood cuts the hour to 57 minutes. docs/cli.md still says "an hour or more".

**Cause.** `historyCeilingMiB` caps the last hour's receipts. See [network/validator/README.md](../../network/validator/README.md).
