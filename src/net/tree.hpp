// call_each's tree. It needs only a way to make single calls, so it has no I/O of its own.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "net/transport.hpp"

namespace tarn::net {

inline constexpr std::size_t kMaxBranches = 32;

using CallFunction = std::function<void(Request, CallOptions, Done<Buffer>)>;
using EachDone = std::function<void(std::size_t, Result<Buffer>)>;

// Does what Transport::call_each promises. No inner node is one of `avoided`.
void call_through_tree(Scheduler& scheduler, CallFunction call, std::vector<Request> requests,
                       CallOptions options, EachDone done, std::span<const NodeId> avoided = {});

// A node's handler for kBranch. `call` must make its calls on behalf of the branch's caller.
void serve_branch(Scheduler& scheduler, CallFunction call, Buffer payload, Responder respond);

}  // namespace tarn::net
