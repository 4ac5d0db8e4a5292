// The JSON of statuspage.Cluster, Payment and Account, as far as the page reads it. Times are in seconds.

export type Severity = "ok" | "warning" | "critical";

export interface Cluster {
  servedBy: string;
  chainId: number;
  interval: number;
  gapLimit: number;
  turnLength: number;
  producerCount: number;
  brokerQuorum: number;
  progressBound: number;
  severity: Severity;
  summary: string;
  findings?: string[];
  leader?: string;
  hasChain: boolean;
  observedSeconds: number;
  sealedHeight: number;
  finalHeight: number;
  sealedAge: number;
  gaps?: { height: number; age: number; seconds: number }[];
  paymentRate: number;
  latencies?: Latency[];
  recentLatency: Latency;
  voids?: { block: number; firstIndex: number; lastBlock: number; isFinal: boolean }[];
  producers?: ClusterNode[];
  brokers?: ClusterNode[];
  verifiers?: ClusterNode[];
  gateways?: ClusterNode[];
}

export interface Latency {
  rate: number;
  p50: number;
  p99: number;
}

export interface ClusterNode {
  name: string;
  url?: string;
  severity: Severity;
  state: string;
  evidence?: string;
  report?: {
    version: string;
    minProtocolVersion: number;
    maxProtocolVersion: number;
    producer?: {
      epoch: number;
      diskLatency: number;
      archiveLag: number;
      unresolvedBatchCount: number;
      logGateways?: { name: string; isClosed: boolean; progressAge: number }[];
      verdictCounts: Record<string, number>;
    };
    broker?: { tipHeight: number; progressAge: number; diskLatency: number };
    gateway?: { isPreconfirming: boolean; finalHeight: number; source: string; leaderProgressAge: number; brokerProgressAges?: number[] };
  };
}

export interface Slot {
  block: number;
  index: number;
}

export interface Payment {
  node: string;
  status: string;
  finalHeight: number;
  hasQuorum: boolean;
  slot?: Slot;
  voided?: Slot[];
  reason?: string;
  details?: PaymentDetails;
  assets?: Assets;
}

export interface PaymentDetails {
  hash: string;
  timestamp: number;
  block?: number;
  sender: string;
  transfers: Transfer[] | null;
  events?: PaymentEvent[];
}

export interface Transfer {
  from: string;
  to: string;
  value: string;
  asset?: string;
}

export interface PaymentEvent {
  name: string;
  asset?: string;
  arguments: Record<string, string>;
}

export type Assets = Record<string, { symbol: string; decimals: number }>;

export interface Account {
  node: string;
  finalHeight: number;
  balance: string;
  assetBalances?: { asset: string; value: string }[];
  assetBalanceCount: number;
  nonce: number;
  isFrozen: boolean;
  hasOlderPayments: boolean;
  assets?: Assets | null;
  payments: PaymentDetails[] | null;
  historyError?: string;
}
