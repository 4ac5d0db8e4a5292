// The texts of amounts, times and payments. Every amount names its asset.

import { formatCount } from "./dom.js";

/** @import { Assets, PaymentDetails, PaymentEvent, Transfer } from "./types" */

const zeroAddress = `0x${"0".repeat(40)}`;
const holdsAddress = "0x5a5a000000000000000000000000000000000002";
const unlimitedAllowance = String(2n ** 256n - 1n);

/** @param {Date} time */
export function formatTime(time) {
  return `${time.toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * Symbols are not unique, so the address follows.
 *
 * @param {string | undefined} asset is undefined for the native asset.
 * @param {Assets} assets
 */
function formatAsset(asset, assets) {
  if (!asset) return "native units";
  return assets[asset] ? `${assets[asset].symbol} (${asset})` : `smallest units of asset ${asset}`;
}

/**
 * @param {string} value is a decimal count of the asset's smallest unit.
 * @param {string | undefined} asset
 * @param {Assets} assets
 */
export function formatAmount(value, asset, assets) {
  if (!asset && value === "1") return "1 native unit";
  const decimals = assets[asset ?? ""]?.decimals ?? 0;
  const scale = 10n ** BigInt(decimals);
  const fraction = decimals ? `.${String(BigInt(value) % scale).padStart(decimals, "0")}` : "";
  return `${(BigInt(value) / scale).toLocaleString("en-US")}${fraction} ${formatAsset(asset, assets)}`;
}

/** @param {string} address */
function formatParty(address) {
  return address.toLowerCase() === holdsAddress ? `the holds address ${address}` : address;
}

/**
 * @param {Transfer} transfer
 * @param {Assets} assets
 */
function describeTransfer({ from, to, value, asset }, assets) {
  const amount = formatAmount(value, asset, assets);
  if (asset && from === zeroAddress) return `${amount} minted to ${to}`;
  if (asset && to === zeroAddress) return `${amount} burned by ${from}`;
  return `${amount} from ${formatParty(from)} to ${formatParty(to)}`;
}

/**
 * The transfers of the payment state the amounts that an event moves.
 *
 * @param {PaymentEvent} event
 * @param {Assets} assets
 */
function describeEvent({ name, asset, arguments: values }, assets) {
  const hold = `hold ${values.id} of ${values.payer} for ${values.payee}`;
  switch (name) {
    case "Approval": {
      const limit = values.amount === unlimitedAllowance
        ? `unlimited ${formatAsset(asset, assets)}` : formatAmount(values.amount, asset, assets);
      return `${values.owner} allows ${values.spender} to take ${limit}`;
    }
    case "Frozen": return `${values.account} is frozen`;
    case "Unfrozen": return `${values.account} is unfrozen`;
    case "FrozenFundsMoved": return `the authority has moved these funds of the frozen account ${values.from}`;
    case "AssetCreated": return `asset ${values.symbol} (${asset}) is created`;
    case "HoldAuthorized": return `${hold} is authorized until ${formatTime(new Date(Number(values.expiresAt) * 1000))}`;
    case "HoldCaptured": return `${hold} is captured`;
    case "HoldReleased": return `${hold} is released`;
    case "HoldExpired": return `${hold} has expired`;
    default: return `event ${name}`;
  }
}

/**
 * @param {PaymentDetails} details
 * @param {Assets} assets
 */
export function describePayment({ timestamp, block, sender, transfers, events }, assets) {
  const parts = [
    ...(transfers ?? []).map((transfer) => describeTransfer(transfer, assets)),
    ...(events ?? []).map((event) => describeEvent(event, assets)),
  ];
  const time = timestamp ? `Block ${formatCount(block ?? 0)}, ${formatTime(new Date(timestamp * 1000))}` : "Not sealed";
  const isPlain = parts.length === 1 && transfers?.[0]?.from === sender;
  return `${time}: ${parts.join("; ") || "no transfer and no event"}${isPlain ? "" : `; sent by ${formatParty(sender)}`}`;
}
