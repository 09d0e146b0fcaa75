# A link failed with `ESTALE` after a delay of a second
Status: fixed

- **Found by:** the test suite on a machine that was three times slower than usual: 4 of the 12 cases of `test_links_of_descriptors_with_equal_paths_link_their_files`.
- **Symptom:** `linkat` of a descriptor whose name had been replaced got `ESTALE`, without an effect, while another mount recreated the target's directory.
  Pauses of 2.2 s of single servers reproduced it within a minute; random pauses with means of 0.02 to 0.5 s did not.
- **Cause:** The kernel repeats a call once, and two mechanisms each relied on that repetition: the check of the source's name, and the confirmation of the leases that
  had answered the path's lookups. If a lease expired during the call and its directory changed, both refused the same call, in either order.
- **Fix:** Leases answer no step of a repeated link, unlink or rename, so no step can turn out to be outdated. A link that is refused for its path is recorded like one
  that is refused for its source. Its repetition links a name if it has looked up the source, and otherwise the descriptor's file.
- **Tests:** `repeated_link_test.cc`.
- **Cost:** A repetition takes two round trips for each directory of its paths.
- **Not changed:** An unlink or rename that was refused for its path can still be refused again for [its operand](moved-directory-rename-estale.md).
