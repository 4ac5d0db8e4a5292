# ops-30: "Two producers lost for good" waited for blocks that no node could supply

**Found by** a model testing that procedure. d2651fa does the same.

**Symptom.** Two producers and every broker lose their disks while the survivor is 5 or more final blocks behind. It takes no block, and step 3 never ends.

**Cause.** A gateway answers fetches from its last 4 final blocks. No disk holds the others any more, which is the loss that the procedure states, but step 3 did not name this limit.

**Fix.** It does now. Only a document changed, so there is no test. Serving fetches from a gateway's whole window would save more in this case, and was not built.
