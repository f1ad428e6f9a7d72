# The witness took a dropped connection for a handover

- Ids: `promises/early-blackout`
- Status: fixed
- Found by: a model tester
- Test: [`test_closing.py`](../../tools/witness/tests/test_closing.py)

**How it showed.** In `handover-blackout` all validators were killed before the change had been sent, so `committee submit` found no one, and the run ended.

**Cause.** The round waited for any answer to `/v1/handovers` that differed from the first. A request that failed was such an answer. So a run could also pass without killing anyone at a handover.

**Fix.** Only answers with the code 200 are compared.
