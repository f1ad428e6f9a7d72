# A failed check stops the sending

**The problem.** [`call` warned of a false source and paid](bugs/call-warns-and-still-pays.md), and [a service with no source was deployed in silence](bugs/service-without-source-is-not-audited.md). Each command had its own idea of which findings matter.

| Option | Why not, or why |
|---|---|
| Ask before sending | A script cannot answer, and the warning was already there |
| Refuse only calls that carry money | A service can also act with its caller's identity, and a call can be sponsored |
| Move every check of services to compiled terms | Only the check of splits was moved. The rest need the source's types and names, and would be a second compiler |
| **One verdict, in `Audit`, for `call`, `deploy`, `sign` and `submit`** | Chosen. It covers the program and all that it reaches through imports, since a sound front can pass money to a false back |

A service counts as checked if its text passes today's checks and compiles to its bytes. Plain code is checked as bytes, so it needs no source, but one that it carries must be true.

**False doubts.** Offline, `sign` could not compile the text of any service that imports another, and printed the compiler's `unknown-import` as a doubt. As a refusal that would have stopped sound deployments. The text is now compiled against the methods that the bytes declare for each import, as a first version and as an upgrade. A doubt remains only where the text uses names of columns that the import's source alone has (`AuditTest.aSoundServiceThatImportsAnotherRaisesNoDoubtOffline`).

**The libraries.** Java took unknown imports to be harmless, and TypeScript took any file of 0.6.0 or later, so both signed what the command refused. Java now refuses a doubt until it is given the import's code. `build` marks a file with the edition of its checks, and TypeScript demands the present one. Neither reviewed the running contract that a call goes to, [until 0.9.0](one-review.md#the-libraries).

**Cost.** Taking money out of an old, flawed contract needs `--allow-faults`, and so does any call of a service that has no source. `upgrade` is not held back by the flaws of the code that it replaces.
