# `server remove` removes another server than the named one

Status: fixed

**Found by** tester models.

**Effect.** `hlfs server remove 010` removed server 8, and an empty argument removed server 0.

**Cause.** The argument parser converted with base 0, and an empty string to 0.

**Fix.** Every numeric argument must be a decimal number. See [operator-input.md](../operator-input.md).

**Test.** `test_operator_input.py::test_leading_zeros_are_decimal_and_changes_print_their_servers`,
`test_id_that_is_not_a_decimal_integer_is_a_usage_error`.

**Cost.** Scripts must convert octal and hexadecimal numbers.
