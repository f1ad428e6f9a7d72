# What testers tried on 0.7.0

The testers are models that had not written the code. Each find has [its own file](bugs/README.md). This one says what held, and what no one has tried.

## The record of clients, on `399e2b26`

Three runs of four validators and two followers had 344,000 requests from HTTP, TypeScript, Java and the command, two of them through nginx with reused connections.
Their 42 rounds killed, paused, cut off, wiped, damaged, restored and handed over nodes. The tester's own checker found no lost receipt, fork, wrong balance or gap in a history.

- Two known bugs showed: a follower said `pending` of what had run, and a client with only followers never learned `expired`.
- The third run broke bounds on time, with a silence of 48 s. Three more networks were on its four cores, and it was not repeated.
- The record had no liars, wrong clocks or pruning. It judged none of the promises about the operator's tools by name.

About 66,000 answers over pipelined HTTP/1.1, TLS and HTTP/2, beside 24,000 abandoned requests, all matched their requests.
A rolling switch from rules 6 to 7 under 15,917 deployments matched another tester's model, and 36 purses' books reconciled.

## Changed tests that others checked

- **`ShelfTest`'s power cut** had become weaker: it passed if nothing was shown. The old assertion, that all synced heights are shown, now fails, since a height whose certificate lies in a gap is kept but not shown.
  A node syncs only at a certificate. So the test asserts that every synced height is kept, and that all up to the last synced certificate are shown.
- **`bindings.test.ts`** had lost its call of `close`, and has it again.
- **`ServiceEndTest`** no longer checked that an early end refunds at once, and does again.
