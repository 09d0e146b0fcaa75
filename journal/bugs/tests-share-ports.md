# Concurrent tests share loopback ports
Status: fixed

Found by a tester model. `test_data_survives_stop_and_kill_of_every_server` failed because another test's cluster took the port of a
stopped server. All test files ran in one network namespace. `conftest.py` now gives each file its own.

Test: `test_isolation.py`. Cost: none for the product.
