import { Buffer } from "node:buffer";
import { unescape } from "node:querystring";

/** An API's URL as it may be shown, and as paths are added to it: no password, and no final slash. */
export function baseUrl(api: string): string {
  return api.replace(/\/\/[^/]*@/, "//").replace(/\/*([?#].*)?$/s, "");
}

/** The header for the user and password in an API's URL, if it has any. */
export function authorization(api: string): { authorization?: string } {
  const { username, password } = new URL(api);
  const credentials = Buffer.from(unescape(`${username}:${password}`)).toString("base64");
  return username || password ? { authorization: `Basic ${credentials}` } : {};
}
