# A node below `minHeight` denies a confirmed deployment on the intent routes

- Ids: `intent-read-ignores-min-height`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`MinHeightTest`](../../network/api/src/test/java/tollgate/api/MinHeightTest.java)

**Seen.** A validator that was cut off answered `unknown` for the intent of a deployment, though the request named its receipt's height.

**Cause.** The wait for a height runs its task anyway when the height does not come. These two routes never compared it again.

**Fix.** Below the height, any unknown id makes the answer `not-ready`. The test asks every route that the API's description gives `minHeight`, and the others were sound.
