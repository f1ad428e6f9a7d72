# One review, and defaults that spend nothing unnamed

**Problem.** Model testers showed about twenty ways in which a command of 0.6.0 displayed one thing and signed, or vouched for, another. Each command had gathered its own facts:
`name` did not follow imports and `call` did, `terms` knew no upgrades, and `sign` guessed what was posted from the arguments.

**Decision.** Facts come from the signed bytes and what they pin, by shared code: `Review` for the source, `Powers` for who can replace or freeze, and `ContractReport` for what has become of a contract.
What could not be compared is `unchecked`. `DeceptionTest` changes each byte of a deployment, and each field of a receipt and a balance.

| Question | Weighed | Chosen, and why |
|---|---|---|
| [Which asset a stack is of](bugs/call-draws-any-asset.md) | A prompt; letting a service's own asset pass | Only the token is a default. Scripts cannot answer a prompt, and a bank's dollars are as dear when the bank takes them |
| [What a plain signature gives](bugs/plain-sign-draws-on-a-sponsor.md) | Guarding only keys that are not the caller; guarding every key | The file's writer chooses the caller, so that is no guard. Guarding every key would refuse one's own transfers. So the guard is for deployments that were read from bytes |
| [A purse that is left out](bugs/forgotten-purse-draws-on-the-caller.md) | Demanding every purse | That would break every `purse wallet`. It is refused only where another signer has no purse, or two parties would be one |

## The libraries

**Problem.** [Both libraries paid what the command refused](bugs/libraries-pay-a-flawed-contract.md). A review takes look-ups and a proof, and a payment is signed offline in microseconds.

**Where.** In `submit`, since only there is a network always at hand, whoever built the deployment and whenever. A check at the look-up alone would miss a later upgrade, a saved pin and a deployment from bytes.
Java also refuses to sign where it knows already: after `ServiceMethod.find`, if no upgrade can mend the flaw, and for an import that was given to `against`.

**How often.** A verdict on a pin stands until the code behind it can change: for good if nothing that it reaches can be upgraded, else until the shortest notice could have run out, and for a second if there is none. A program's source is proved once, however many contracts run it.
So a call to a known contract costs one look in a map. `tollgate load` calls only what it deploys, a new service for each lot, and waives the review.

A review is of the code that runs as the call is sent. An upgrade can still come before the call runs, with no notice at any moment. Only the notice protects against an upgrader.

**Its fate.** One that is withheld is `unknown`, with the flaw as its reason, or has its receipt if a copy has run or is queued. `invalid` would be false, since another can send those bytes, and it invites a second payment. A new kind of fate would break every `switch`.

| For TypeScript | Why not, or why |
|---|---|
| Port the checks | 30,000 lines twice, which would drift |
| Have validators review, and a third agree | No step for users. But a stranger's source would run in every validator's prover, which cannot be stopped and has no bound on its heap, and 0.8.0 has no such route |
| Record only pins | `bindings` and `build` work offline, and one file serves every lot of an auction |
| **Record code and pins, as `reviewed`** | Chosen. `build` and `bindings` record each program that passes, with the arguments, labels and imported code for which it does. `name --json` records a running name and all that it reaches, with their upgrades, and its posted code too |

## Calls that bring no money

**Problem.** The review stopped every call, so a library could not even withdraw from a flawed service, and a TypeScript program of 0.8.0 could not vote or add a row. We went through what the review breaks, and asked of each whether its user gains.

| A program of 0.8.0 that | Gains | So |
|---|---|---|
| Calls one service and draws nothing | Nothing: the service already holds all that the call can move | The service's own review is waived. What it imports is still reviewed, since it can pay those |
| Pays through `client.method` or `client.published` | It may be paying a flawed contract, and cannot tell | Needs `relyOn` |
| Pays through its old bindings | Those of 0.6.0 and 0.7.0 look the same, and vouch for code with flaws that were found later | Needs new bindings |
| Pays a service that was upgraded since | No one has reviewed that code | Needs `relyOn` |
| Saves a deployment and restarts | Nothing | [The text carries the review](bugs/saved-text-skips-the-built-against-check.md) |

The command still refuses such a call, as 0.8.0 did. Someone reads its answer, and a call with no money can still be unwise: an early end can [drop an old timer](bugs/early-end-drops-a-stored-timer.md).

**Cost.** A TypeScript program that pays a contract of which it has neither bindings nor a built file needs `relyOn`. So does every caller of an upgraded service, since an upgrade's bytes depend on the code before it. With a notice, that can be done ahead.
