// Decoders of untrusted JSON values. Each returns a typed value, or throws an error that names the field.
import { type Address, getAddress, type Hex } from "viem";

export type Decoder<Value> = (value: unknown, field: string) => Value;

type Shape = Record<string, Decoder<unknown>>;
type Decoded<Fields extends Shape> = { [Name in keyof Fields]: ReturnType<Fields[Name]> };

const maxQuotedLength = 80;

export function failDecoding(value: unknown, field: string, expected: string): never {
  const quoted = typeof value === "bigint" ? `${value}n` : JSON.stringify(value);
  throw new TypeError(`${field} is ${quoted?.slice(0, maxQuotedLength) ?? "missing"}, expected ${expected}`);
}

export function isRecord(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export const decodeString: Decoder<string> = (value, field) => (typeof value === "string" ? value : failDecoding(value, field, "a string"));

export const decodeBoolean: Decoder<boolean> = (value, field) => (typeof value === "boolean" ? value : failDecoding(value, field, "a boolean"));

export function createLiteralDecoder<const Literal extends string | number>(...literals: Literal[]): Decoder<Literal> {
  return (value, field) => literals.find((literal) => literal === value) ?? failDecoding(value, field, literals.map((literal) => JSON.stringify(literal)).join(" or "));
}

/** The result is in lower case. Without byteCount, any number of bytes passes. */
export function createBytesDecoder(byteCount?: number): Decoder<Hex> {
  return (value, field) =>
    typeof value === "string" && /^0x[0-9a-fA-F]*$/.test(value) && (byteCount === undefined ? value.length % 2 === 0 : value.length === 2 + 2 * byteCount)
      ? (value.toLowerCase() as Hex)
      : failDecoding(value, field, `${byteCount ?? "whole"} bytes in hex`);
}

/** Decodes an Ethereum quantity, which is hex without leading zeros. */
export function createQuantityDecoder(bitCount: number): Decoder<bigint> {
  const pattern = new RegExp(`^0x(0|[1-9a-fA-F][0-9a-fA-F]{0,${bitCount / 4 - 1}})$`);
  return (value, field) => (typeof value === "string" && pattern.test(value) ? BigInt(value) : failDecoding(value, field, `a hex quantity of at most ${bitCount} bits`));
}

export const decodeHash = createBytesDecoder(32);
export const decodeAddress = createBytesDecoder(20);
export const decodeChecksumAddress: Decoder<Address> = (value, field) => getAddress(decodeAddress(value, field));
/** An absent memo is empty. */
export const decodeMemo: Decoder<Hex> = (value, field) => createBytesDecoder()(value ?? "0x", field);
export const decodeUint64 = createQuantityDecoder(64);
const decodeBigUint32 = createQuantityDecoder(32);
export const decodeUint32: Decoder<number> = (value, field) => Number(decodeBigUint32(value, field));

/** Passes an absent field, but not null. */
export function createOptionalDecoder<Value>(decode: Decoder<Value>): Decoder<Value | undefined> {
  return (value, field) => (value === undefined ? undefined : decode(value, field));
}

export function createArrayDecoder<Element>(decodeElement: Decoder<Element>, minLength: number, maxLength: number): Decoder<Element[]> {
  return (value, field) =>
    Array.isArray(value) && value.length >= minLength && value.length <= maxLength
      ? Array.from(value, (element, index) => decodeElement(element, `${field}[${index}]`))
      : failDecoding(value, field, `an array of ${minLength === maxLength ? minLength : `${minLength} to ${maxLength}`} elements`);
}

/** Decodes the fields of shape, and ignores any others. */
export function createObjectDecoder<Fields extends Shape>(shape: Fields): Decoder<Decoded<Fields>> {
  return (value, field) => {
    if (!isRecord(value)) return failDecoding(value, field, "an object");
    return Object.fromEntries(Object.entries(shape).map(([name, decode]) => [name, decode(value[name], `${field}.${name}`)])) as Decoded<Fields>;
  };
}

/** Decodes the fields of shape, and refuses any others, so that no part of the value is unchecked. */
export function createStrictObjectDecoder<Fields extends Shape>(shape: Fields): Decoder<Decoded<Fields>> {
  const decodeFields = createObjectDecoder(shape);
  return (value, field) => {
    const decoded = decodeFields(value, field);
    const unknownName = Object.keys(value as object).find((name) => !Object.hasOwn(shape, name));
    if (unknownName !== undefined) throw new TypeError(`${field} has the unknown field ${JSON.stringify(unknownName.slice(0, maxQuotedLength))}`);
    return decoded;
  };
}
