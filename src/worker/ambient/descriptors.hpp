// A descriptor that main opened means something else in a worker, such as one of its connections.
// So a body may use only those that bodies on its thread have made in this launch.
#pragma once

namespace tarn::ambient {

// In a worker, before any body runs: watches the calls that the executable and its own libraries
// make.
void redirect_descriptor_calls();

// While such a call is being passed on, the code that made it. A function that is interposed too
// must take this for its caller.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local const void* redirected_caller;

}  // namespace tarn::ambient
