# A temporary after unsaved steps is refused

**Found by** an independent model of drawn steps, with no fault.

**Shows:** `steps/temporary_after_unsaved_steps_is_refused`. A `step_async` makes a temporary while two earlier steps are being saved. In 12 rounds
of 150 its first loop failed, saying that the handle was of another step or thread. The step writes nothing, and the earlier ones are saved.

**Cause,** by reading only: the thread that saves may be the one to take the chain's next basis. Its census leaves out the stepping thread's private
handles but counts their slots, so `Footing::lacks_arrays` then finds nothing missing. `Reach::temporaries` has only those of earlier bases.

**Fix:** a step waits for the earlier saves before it makes a temporary. None of 150 rounds then failed. A large `for_lines` may make one too.
