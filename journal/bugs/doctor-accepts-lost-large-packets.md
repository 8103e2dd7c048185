# `doctor` passed although a link lost large packets

Finding: `doctor_accepts_lost_large_packets`, from an unconfirmed lead.

- **Symptom.** `doctor` exited with 0 on hosts between which jumbo frames were lost.
- **Cause.** A measured rate of 0 was no error, and the trial job sends only small messages.
- **Fix.** A node reports an error if its successor answers pings, but acknowledges no chunk. Only the links of that ring are measured.
- **Test.** The finding's script.
