# Ceilings, bound purses and co-signing

Three bugs had one cause: a signature gave more than its signer had looked at.

## What a payer puts up

Fuel and draws follow from the signed program and arguments. The deposit also rests on the tariff, on which payees are new, and on what the imports keep. [A sponsor](bugs/sponsor-pays-more-than-shown.md) was shown 1,328, and put up 25,454.

| Option | Verdict |
|---|---|
| Each signer works the deposit out | TypeScript cannot, and an import can be upgraded while a file waits. The command does this for a file with no ceiling |
| A ceiling for each purse | Only the payer's share rests on state. The others would be bytes for nothing |
| One signed ceiling, for the payer | Chosen |

The ceiling is a tagged clause of version 2 of the intent, so that later clauses need no new version. An intent with no clause is written as version 1, and keeps its id.
Clients of 0.7.0 cannot read a new tag of refusal, so a deployment above its ceiling is refused as `no-room`, with both numbers in the text.

A sponsor cannot add a ceiling, since that changes the id that the user has signed. So the libraries write one into every call whose payer is not the caller and is not drawn on, and their sponsors demand one.
A draft knows neither the tariff nor the rules, so the default is a plain 10,000 tokens. Too low a default costs a refusal that names the sum, and too high a one costs money.

## Bound purses

| Option | Verdict |
|---|---|
| Put a hash of the program and its pins in the policy | It binds. But a service can end and a name can retire, and then the one allowed deployment can never run: the rest of the purse is locked for good. That is why such a purse may use no open name either |
| Refuse to make the purse | Chosen. A service that holds the tokens and checks its caller does the same job, and has an heir |

A stored purse is only an address. Nothing says which pins its funder meant, so a rule that refused some could lock an honest owner out, and one that kept the first pins that it saw would let the thief choose them. Such purses can still be spent from their files, and `purse new --made-earlier` writes a lost file again.

These rules for stored purses were weighed again, and none was built. Each locks honest tokens for good, or stops no thief, as [any rule must](bugs/old-bound-purse-takes-any-pins.md#why-no-rule-mends-it).

| Rule | Why not |
|---|---|
| Only imports that were published before the switch | It stops a key that is stolen later. But a purse that is bound to `bid.rho` imports a new auction each time, and would be locked. So would one whose service ends, and any that a client of 0.7.0 makes afterwards. The header does not say which imports were meant to vary |
| Only the publishers of its first use under rules 8 | The thief uses it first, and a purse that bids is tied to one seller |
| No import that a key of the purse has published | The thief publishes with a second key |
| Whoever opened the purse must sign too | The ledger knows that payer from the deposit. But it may be a customer, an exchange or the thief, and every running bot would stop |
| New pins work only after a delay | No one but the purse's key has the standing to object, and the thief has that |

## Co-signing

The libraries checked the calls that they built, and signed anything that they had parsed. A parsed deployment now remembers where it came from, and takes a signature only after `checked`, or an explicit `allowingFaults`.
Java's `Deployment` lies below the prover, so it cannot run the checks by itself, and TypeScript has no prover: its co-signer supplies the built file. A sponsor needs no check, since the ceiling bounds its loss whatever the program does.
