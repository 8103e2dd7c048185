# 32-bit integers near the fill value count as missing

Finding: `integers_near_fill_value_are_missing`, by the tester of the clients (a model).

- **Trigger.** A variable is packed into the whole range of 32-bit integers, so that its lowest cells are next to its `_FillValue`.
- **Symptom.** Expected: those cells are sea. Actual: they are walls, which keep the surge out, with status 0.
- **Cause.** `BandReader` compares all values with the missing ones in single precision, and with a tolerance. That covers hundreds of integers.
- **Fix.** Integers with a scale are compared exactly.
- **Test.** The finding's script.
