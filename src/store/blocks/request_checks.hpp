// Refuses malformed requests before they reach a group's log or state.
#pragma once

#include "store/blocks/protocol.hpp"
#include "store/blocks/steps.hpp"

namespace tarn::blocks {

// Each gives kInvalid or kLimit, or else nothing that it lets through can harm a replica.
Status check(const Element& request);
Status check(const Observe& request);
Status check(const Poll& request);
Status check(const Read& request);
Status check(const Stage& request);
Status check(const Prepare& request);
Status check(const Decide& request);
Status check(const CommitAlone& request);
Status check(const Lock& request);
Status check(const Settle& request);
Status check(const WasApplied& request);

// The other requests are harmless whatever they hold.
template <class Message>
Status check(const Message& /*request*/) {
  return {};
}

}  // namespace tarn::blocks
