# Typed calls, and the TypeScript client in a browser

A model that tried Tollgate as an exchange's engineer found two gaps. A wrong method or argument showed only at run time. And the client gave 12 bundling errors, and then crashed.

## Bindings are data

| Option | Verdict |
|---|---|
| Generate a class, with a codec for each method | Not built. The logic would be copied into every project, and each of a source's names would have to be made a safe identifier |
| Generate types, and take shapes from the live service | Not built. The ledger has no columns' names, and nothing would say what the types had assumed |
| Generate one constant, and derive the types and the codecs from it | Chosen. The load board's module has 25 lines. Every name is in a string, so only `__proto__` as a key needs care |

The cost is that `tsc`'s messages show derived types. Members and types come from the checked program, and only columns' names from the source, since `upgrade` and `payPublisher` are in no source.

The live check compares types without those names. So two columns of one type that change places are not noticed. To demand the same program hash would catch that, but would also refuse
every upgrade and every new comment. The hash is therefore reported, as `hasSameCode`, and not demanded. Events stay untyped, because `emit` declares no type.

A call is two steps, build and submit. One step reads better, but after `unknown` the user must send the same deployment, and a sponsor must see it first.

## One module differs

Portable code everywhere would have given up Node.js's own hashing, signing and pooled buffers, on which [its rate](second-validator.md#the-typescript-client) depends. So `platform.ts` has a twin, which bundlers take
by `browser` in `package.json`, and the linter keeps Node.js out of all other files. Building, signing, encoding and decoding a transfer took 108, 159 and 113 µs of CPU before, and 104, 88 and 125 µs after,
in turn on a crowded machine: no difference that this can show. The rate of submissions was not measured again. The freight board's page is 190 KB by Vite, and 68 KB zipped.

`SigningKey` signs at once, and 0.5.0's programs rely on that. WebCrypto cannot, so it is a `Signer`, for `signedWith`, which has the same guard for sponsors.

What else a browser needed:
- **Six connections to a host.** Node.js holds 128 polls, and a stream for each further follower. A browser holds three, and no streams. With 30 followers and turns of 2.5 s, the test of the last one took 24 s. With turns of 0.5 s it took 6 s.
  Tabs share the six, so several tabs that each follow much can still hold up one another. HTTP/2 at a proxy lifts that.
- **CORS.** Every answer already allowed any origin. Preflights now allow `authorization` too, for a proxy's password. A `GET` no longer has a content type, which would cost a preflight for each URL.
