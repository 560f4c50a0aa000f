// Moves a thread from one stack to another. To each side it is an ordinary call, which keeps the
// registers and floating-point controls that any call must. They are pushed on the stack that is
// left, so a copy of that stack, from the noted address up, can be resumed at the same address.
#pragma once

extern "C" {

// Both note the top of the present stack in `*left`, and return the `value` with which it is
// switched to again.

// `entry` must not return. `top` is aligned to 16 bytes.
const void* tarn_start_on_stack(void** left, void* top, void (*entry)(void*), void* argument);
const void* tarn_switch_stack(void** left, void* noted, const void* value);

}  // extern "C"
