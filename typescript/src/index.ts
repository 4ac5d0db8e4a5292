export { defineZanzibarChain, type ReceiptExtension, type ZanzibarChain, type ZanzibarChainOptions } from "./chain.js";
export {
  fetchConfigChanges, getConfigChanges, InvalidConfigChangeError, learnConfigChanges, NoConfigChangesError,
} from "./changes.js";
export {
  assetAbi, authorityAbi, authorityAddress, holdsAbi, holdsAddress, nonceAbi, nonceAddress,
} from "./contracts.js";
export type { HeartbeatEvent, PaymentEvent, PaymentsEvent, VoidEvent } from "./events.js";
export { type FollowOptions, followPayments, SubscriptionError } from "./follow.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export { NoProofError, type ProvenPayment, provePayment, verifyPayment } from "./payment.js";
export { InvalidProofError, type ProvenPosition, verifyProof } from "./proof.js";
export { withRetryAfter } from "./retryafter.js";
export {
  OutcomeUnknownError,
  type PaymentCall,
  type PaymentReceipt,
  type PaymentRequest,
  type SendOptions,
  sendPayment,
  sendSignedPayment,
} from "./send.js";
export { computeReceived, type PaymentContent, type Transfer } from "./transfers.js";
export { type TokenSource, UnauthorizedError } from "./token.js";
