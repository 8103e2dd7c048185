# `DirectoryStoreTest` waits for the removal of old records

Three tests counted the files directly after a swap. Another thread now removes the old records, and each record has a directory, so they wait until exactly
the register, its head and one record remain. The test of a damaged store writes its garbage into the record's new path. The faults and the other assertions are the same.
