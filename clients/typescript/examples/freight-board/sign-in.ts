import { Passkey, type SavedPasskey, type Signer } from "@tollgate/client";
import { ownKey } from "./own-key.js";

const SAVED = "passkey";

/** The passkey that this browser is signed in with, or else its guest key. */
export async function currentKey(): Promise<Signer> {
  const saved = localStorage.getItem(SAVED);
  return saved === null ? ownKey() : new Passkey(JSON.parse(saved) as SavedPasskey);
}

/** The ways to become someone else, by their labels. */
export function waysIn(key: Signer): Record<string, () => Promise<void>> {
  if (key instanceof Passkey) return { "Sign out": () => become(undefined) };
  return {
    "Create a passkey": () =>
      become(Passkey.create(`Freight board, ${new Date().toLocaleString()}`)),
    "Sign in with a passkey": () => become(Passkey.signIn()),
  };
}

async function become(passkey: Promise<Passkey> | undefined): Promise<void> {
  if (passkey) localStorage.setItem(SAVED, JSON.stringify((await passkey).saved));
  else localStorage.removeItem(SAVED);
  location.reload();
}
