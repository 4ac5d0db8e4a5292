# loss-9: an accepted payment was lost with one disk

**Found by** the audits, and again by a model testing producers.

**Symptom.** A producer that was cut off returned a payment's hash and then lost its disk. The payment got no outcome.

**Cause.** A seal on a solo producer's own disk counted as acceptance.

**Fix.** The hash, error 4 and `accepted` need a committed entry (`Replica.IsAccepted`), or two producers that say that they store the payment. The default path forwards a payment only if a leader with a quorum has answered in the last 250 ms, and otherwise refuses it after 500 ms. `/provisional` still forwards, and its receipt is no acceptance. A resend of a payment that the view once held as committed gets its hash or error 4, not a refusal.

**A wrong guess.** The first version refused half of the payments at a producer that had lost one peer link, because that producer never heard a live leader. That exposed the cause of promise-13.

**Checks.** The simulator demands an outcome for every accepted payment whatever disk is lost, and two disks at each acceptance. Half of the wallets of the simulator and of the audit, and five scenarios, use `/provisional`, so solo blocks still hold payments. The audit's guard lets an isolated producer lose its disk, and its schedules of 150 s or more do that.

**Tests.** `TestSoloProducerAcceptsNoPayment` and `TestResendOfAVoidedPaymentIsNotRefused` in the simulator, with the mutation "a solo seal accepts a payment"; `TestPaymentIsAcceptedOnlyIfItWasCommitted`; the solo columns of `test/stockclients`.

**Cost.** With one producer left, `/` takes no payments. A gateway that lacks more than 4 final blocks refuses them too.
