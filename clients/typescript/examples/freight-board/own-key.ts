import { type KeyPair, WebKey } from "@tollgate/client";

const STORE = "keys";

/** This browser's key, made on the first visit. IndexedDB keeps it without being able to read it. */
export async function ownKey(): Promise<WebKey> {
  const opening = indexedDB.open("freight-board");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE, { autoIncrement: true });
  const database = await done(opening);
  const spare = await WebKey.generate();
  // In one transaction, so that two tabs end up with one key.
  const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
  const store = transaction.objectStore(STORE);
  const [kept] = (await done(store.getAll())) as KeyPair[];
  if (kept !== undefined) return WebKey.of(kept);
  store.add(spare.pair);
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(new Error("the key could not be saved"));
  });
  return spare;
}

function done<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB failed"));
  });
}
