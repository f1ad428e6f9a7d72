/** An API's URL as it may be shown, and as paths are added to it: no password, and no final slash. */
export function baseUrl(api: string): string {
  return api.replace(/\/\/[^/]*@/, "//").replace(/\/*([?#].*)?$/s, "");
}

/** The header for the user and password in an API's URL, if it has any. */
export function authorization(api: string): { authorization?: string } {
  const { username, password } = new URL(api);
  // A parsed URL is ASCII, and `btoa` takes a character for each byte.
  const credentials = btoa(
    `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, (_, digits: string) =>
      String.fromCharCode(parseInt(digits, 16)),
    ),
  );
  return username || password ? { authorization: `Basic ${credentials}` } : {};
}
