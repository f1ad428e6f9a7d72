import { Decoder } from "./codec.js";
import { headerFrom, SERVICE_VERSION } from "./header.js";
import { readSignature, readType, type Signature, type Type } from "./signature.js";

export interface TableType {
  readonly name: string;
  readonly key: Type;
  readonly row: Type;
}

/** What a service or an `atomic` block declares ahead of its code. */
export interface Outline {
  /** For each import, the methods that it may call. */
  readonly imports: readonly (readonly Signature[])[];
  /** Absent for a block. */
  readonly tables?: readonly TableType[];
}

/** Undefined for a plain program. */
export function readOutline(program: Uint8Array): Outline | undefined {
  if (program[0] !== SERVICE_VERSION) return undefined;
  const from = new Decoder(program);
  const type = () => readType(from, 1);
  headerFrom(from, SERVICE_VERSION);
  from.list(type);
  from.list(type);
  const imports = from.list(() => from.list(readSignature));
  if (!from.bool()) return { imports };
  from.list(() => ({ asset: from.text(), isFreezable: from.bool() }));
  from.list(() => ({ cell: from.text(), type: type() }));
  return { imports, tables: from.list(() => ({ name: from.text(), key: type(), row: type() })) };
}
