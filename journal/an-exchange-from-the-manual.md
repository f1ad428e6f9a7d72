# An exchange from the manual

The tester is a model, and used only the release archive. This was one short run, not a hard search.

A coin, a market, a random scenario, bindings, a TypeScript back end, and a page in Chromium with a sponsored WebCrypto key all worked at the first try,
on four validators and a follower. One validator and the SQLite indexer were each killed once.
Three statements (50 movements, with an abort, timers, a plain escrow's deadline and a service's end) agreed with the feed in count and sum for each purse and asset.

Found, and [since fixed](bugs/statement-omits-the-contract.md):

- A statement's `contract` is empty in every `follow-up` row, so a refund by a timer or an end does not name the contract that its `hold` named.
- Without `--against`, a statement only works back from today's balance.
- A `hold` lumps the money with the fuel kept for a timer: 202 for an order of 200.
- An issuer who mints to another purse has no row of it. The payee sees a `payment` from an address that the statement does not explain.
