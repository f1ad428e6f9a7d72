# The witness said that every refusal had run

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`test_a_refusal_may_name_a_purse_but_not_pay_it`](../../tools/witness/tests/test_promises.py)

**How it showed.** `refused-before-running` broke for 11,778 refusals of one run.

**Cause.** Under rules 8 a receipt [names its parties by credits of 0](../who-did-what.md), and the check took any credit for a payment. The witness's own tests use receipts that it writes itself, so only a real run could show that.

**Fix.** A refusal has run if it credits more than 0. Another model read the change, and found it as strict.
