# Reserving an answer before making it

The API of 0.4.0 made an answer, and then counted its bytes. That gave [three ways to stop a validator](bugs/large-answers.md), and answers that could never be sent.

## What we chose

An answer that users can make large is a `Draft`: what it is made from, an estimate of its time, and a writer.

| Step | Bound | Why so |
|---|---|---|
| What it is made from is held | 32 MiB, counted by object identity | 500 readers of one receipt hold it once, so all can take turns. When it is full the heaviest goes, so large answers cannot keep out small ones. None counts for over half, so any can be sent |
| A brief one, of up to 2 ms, is made on the loop | Paid for first | Ordinary receipts and events change no thread. A submission pays from what it was charged, and waits for no reader |
| Any other waits for room to be made in | 48 MiB | Writing a receipt takes copies of it, and a parsed value can take 40 times its text. Its source moves to this account, so no newcomer cuts it short |
| It is written on a virtual thread, which blocks after each 128 KiB | Each piece is paid for first, and made only when the last has left | The writer stays plain code, with `exact` and all. A client that leaves costs nothing more |

## Rejected

- **Smaller pages.** One receipt can be 17 MB of JSON, a `wholeRun` several times that, and a cut cannot be split.
- **One place for an oversized answer, made whole.** One slow reader would hold it for 20 s.
- **Fetching again when room is short.** A submission cannot be repeated without its body.
- **Charging history's time to the budget for reads.** The worker bounds its own share, and audits would slow by half.

## What it does not do

Clients cannot be told apart. While a flood of large reads lasts, other large reads wait or get `busy`, and a slow client's may be cut short. Weights are estimates, not measurements.
