# A checksummed form for addresses

**The problem.** In 0.3.0 an address and a public key were both 64 hexadecimal digits, and every 32 bytes are a valid address.
`transfer` refused one with no tokens, but a payout's row, a literal in source and a genesis sheet took a public key, and the
tokens were gone. The same guard made every first payment need a flag, which teaches people to pass it always.

**The form.** Bech32m, with the prefixes `tg` and `tgpub`. It exists only at the edges, so no byte that validators hash has changed.
TypeScript uses `@scure/base`, which it already had. In Java it is under 100 lines of our own, so that `codec` stays free of
dependencies; we did not survey Maven Central for one. The explorer has no build step, so it has an encoder alone, and lets the
validator read what is typed. `vectors/addresses.txt` was written by `@scure/base`, so Java is checked against other people's code.

**Bare hexadecimal** was the hard part: programs and old files have it, and nothing shows a slip in it. Only the last row was built.

| Option | Why not |
|---|---|
| Refuse it everywhere | Breaks released clients' API paths, stored files, and every script that takes an address from a receipt |
| Refuse what is a valid Ed25519 point | One honest address in 16 is such a point, so a list of 900 always fails. It finds no slip |
| Change the JSON | 0.3.0's `verify` compares a receipt's fields with its proof, and its clients parse key and purse files |
| Accept it where nothing can be lost, and pay it only if it already has tokens | Chosen. A first payment uses the new form, and needs no flag |

A digest looks like an address. Looking only at code that can move tokens spares a notary, and a hash lock in a paying program is named with `--digest`.
Patterns such as `00…01`, and `ByteArray` parameters, were let through at first: [that burnt payments](bugs/bare-hexadecimal.md).

`key show --json` did change form, since it is where scripts and people get what they paste. So that a script which splices it into
`"…".hexToBytes()` goes on working, the prover reads that as the address. The machine would have picked out the digits.

**Source has no bare literal.** In a pattern, a bare word with a slip in its prefix would be a variable, and match every caller.
Arguments have no variables, so there it is bare.

**Checked.** Every single wrong, missing or extra character of one address is refused. Of 59 generated variants of a balance sheet and
11 of a rows file, none was misread: 39 gave the same result, and the rest were refused with the line or the cause.

**The libraries** at first took hexadecimal wherever they gave it, so `address(text)` in TypeScript and `Hash.fromHex` in Java still burnt a slip. A string does not say where it came from.

| Option | Why not |
|---|---|
| Remember which strings the package made | Hidden state that leaks, or forgets |
| Look each one up at submission, as the command does | A round trip for every payment, and a deployment that is saved or co-signed goes round it |
| Give addresses as `tg1…` everywhere | Code that compares one with the API's JSON would be wrong in silence |
| Take a `Purse`, a key or the checked text, and refuse hexadecimal | Chosen. Old code fails at once, with the remedy in the message |

The API needs no change. It takes an address only to read, and a payee reaches it as signed bytes. What was left was laundering: `balance` and the explorer showed a checksummed form for any hexadecimal. They now do only for a purse in use.
