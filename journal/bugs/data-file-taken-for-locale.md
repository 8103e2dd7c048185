# A mapped data file was taken for locale data

**Finding.** `mapped_data_file_taken_for_locale`, by the tester of the clients, a model.

**Symptom.** After a restart, a mapping of `LC_Type1.bin` or `ocean.so.2020.bin` kept the checkpoint's contents. The status was 0.

**Cause.** `is_system_data` searched the path for `/LC_` and the name for `.so.`.

**Fix.** It compares whole names: those that the C library maps, message catalogs, and `lib*.so` with a numeric version. No cost.

**Test.** The finding's script.
