# Builds that run side by side can leave empty jars in Maven's cache

- Ids: none
- Status: fixed
- Found by: two model developers, on a new machine
- Test: none: it is a race inside Maven

**How it showed.** Seven checkouts were built at once. Three jars that all of them downloaded were left empty, and no test compiled afterwards. `tools/test` runs Maven side by side too, though it has not been seen to fail so.

**Likely cause.** Maven 3.8 resumes a download in a partial file that all its processes share.

**Fix.** `tools/test` turns that off, so each download has its own file. The fix is not proven: six builds at once, in six rounds, left no empty jar with it or without it.
