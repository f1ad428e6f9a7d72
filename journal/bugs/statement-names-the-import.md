# A statement booked a deployment to the service that it imported

- Ids: none
- Status: fixed
- Found by: a model tester, writing ten contracts from the manual
- Test: [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java), [`ReceiptTextTest`](../../tools/cli/src/test/java/tollgate/cli/ReceiptTextTest.java)

An insurer's `hold` of 1,000, and its `release` at the service's end, named an oracle that holds no money. The amounts were right.

A receipt has one list of names: imports, then publications, then emitters. The `contract` column took the first.
Now the statement reads from the receipt's program how many are imports, and takes the first publication, or else every import.
If no one keeps the program, the cell is empty and the note says so. Marking the parts in the receipt would have served only rules 6.

A receipt with events lists each name once. So if a program was given one name for two of its imports, and a third contract emitted, the count ran on past its publication to the emitter.
The statement now goes back from there to the label that the program publishes. [What is left](statement-also-names-an-emitter.md) is open.

A printed receipt also said "0 paid to others" above payments made from held money. The charge counts only what that deployment put up, and its line now says so.
