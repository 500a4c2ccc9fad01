# Preallocated files gave extra packets or a false loss

- **Found by:** an earlier run.
- **Symptom:** The zeros of a `.hdr` file counted as packets. `--follow` stated a loss for the zeros of a capture that was filled later.
- **Cause:** The file's size was taken for the end of the written data.
- **Fix:** While a followed file ends with 2 KiB of zeros, it is read only up to its last other byte, so no half-written record is decoded. Zeros that end a followed capture are no error. A file of only zeros does not end its predecessor, and is damage once a later file has data. A `.hdr` record of zeros is also a valid packet, so a file that ends with 64 of them is refused; a pipe counts them.
- **Tests:** `test_followed_preallocated_files_are_no_loss`, `test_zeros_that_packets_follow_are_a_loss`, `test_only_the_padding_of_a_hdr_file_is_refused`.
- **Cost:** Two more system calls per read of a followed file. Its last record waits for the next write if it ends with zeros and the file looks preallocated. Under 64 records of padding still count as packets. Without `--follow`, a capture's padding stays an error.
