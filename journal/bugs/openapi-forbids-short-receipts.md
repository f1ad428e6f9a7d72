# The OpenAPI document rejects every short receipt

- Ids: `api/openapi-forbids-short-receipts`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ApiTest.aShortReceiptIsDescribed`](../../network/api/src/test/java/tollgate/api/ApiTest.java)

**Seen.** A JSON Schema validator refused the answer to a submission with `form=short`. The reference of routes lacks the parameter too.

**Cause.** `openapi.json` has `form` neither as a parameter nor in `Receipt`, which allows no further properties.

**Fix.** The three routes have the parameter, and `Receipt` has the field. The contract test had missed both, since a lone validator gave only full receipts.

**Cost.** None.
