# The explorer and the TypeScript client

## One validator's view, and no build step

The Java product must build with Maven alone, so the explorer is plain ES modules, typed in JSDoc and checked by `tsc`. A
framework or a chart library would have meant committing a bundle, or Node.js in every build. Neither was built or measured.

The pages show what strangers wrote. Escaping at each use fails by omission, so there is no markup to escape into: `dom.js`
makes elements and text nodes, the linter bans `innerHTML`, and the policy's `trusted-types 'none'` makes the browser refuse it
too. Control and bidirectional characters are shown by their code points, since they could make a source read as another.

The same policy keeps the page from asking other validators how they are, which at 300 would be 300 requests a poll for each
viewer. It shows whose lanes carry deployments, and so cannot tell an idle validator from a dead one. It says so on the page.
The API shares its thread with consensus, so a viewer costs one stream and three requests a second, and nothing while its
tab is hidden. That is why the tables are samples, one cut a second.

What the first screenshots under load showed:
- "Steps / bound" read `14 / 0` for a timer's follow-up, as if the proof had been broken. Steps include what others
  prepaid. The column is now the deployment's own fuel spent, and is empty for a follow-up.
- One cut's closing auctions filled the whole table of recent deployments with follow-ups. They are left out of it.
- At 300 lanes a row is one pixel. A region that is down still shows at a glance, and the grid shows single validators.
  That was with made-up cuts: the largest real network looked at had eight validators.

## The client

- JSON numbers lose tokens past 2^53. The client reads amounts only from the binary proof, as `bigint`, so what it returns
  is what it verified. The explorer takes a large number from its source text in `JSON.parse`.
- The curve library's Ed25519 `verify` multiplies by the cofactor, and validators do not. The client writes out the
  validators' equation on the library's points, and passes `vectors/ed25519.txt`.
- `eventsource-parser` 3 was installed and removed: it reports no event that has only an id. Those heartbeats move a quiet
  purse's cursor on, and without them a long wait would resume below what validators keep.
- A test that flips each byte of a balance's proof found one flip that still verified: the address's last byte. That is no
  forgery. The changed address fell in the same leaf, and the proof showed truly that it has nothing. So a balance's proof
  says nothing until its address is compared with the one asked for, which the client does and the test now does too.
- Anyone can emit `("won", lot)` to any purse, and a receipt does not say which program emitted an event. The example bidder
  asks for support from the ledger: a refund for "outbid", a retired name for "won". A forged "won" can still fool a bidder
  that reads it only after the lot has closed. Recording the emitting deployment in each event would close that.
