# The OpenAPI document rejects every short receipt

- Ids: `api/openapi-forbids-short-receipts`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** A JSON Schema validator refused the answer to a submission with `form=short`. The reference of routes lacks the parameter too.

**Cause.** `openapi.json` has `form` neither as a parameter nor in `Receipt`, which allows no further properties.

**Fix.** None yet.
