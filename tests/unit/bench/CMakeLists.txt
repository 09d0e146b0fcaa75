hlfs_add_test(bench hlfs_bench)
