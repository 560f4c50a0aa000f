# A C++ program could save its next step beyond a restore

- **Found by:** a test, the counting job, once its C++ jobs removed their scratch array at their end.
- **Showed:** such a job was refused. And a C++ program that was between two steps when its job was restored opened its array again, and saved day 5 before days 3 and 4.
- **Cause:** a C++ step's decision is sent apart from other edits, and lacked its program's number. So [each rule that asks who saved a step](../five-rules-for-jobs.md#running-steps) held only for Python, which all their tests used.
- **Fix:** the decision carries the same number as the program's other edits.
- **Test:** `steps/cpp_program_between_steps_outruns_a_restore`.
- **Cost:** none.
