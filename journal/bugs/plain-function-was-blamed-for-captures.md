# A plain function as a body was blamed for its captures

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** the compiler's error told the user to capture by value.
- **Cause:** a function's type fails the same test as a lambda that holds a pointer.
- **Fix:** the error says to wrap the function in a lambda.
- **Tests:** `manual/plain_function_as_a_body_is_blamed_for_captures`.
- **Cost:** none.
