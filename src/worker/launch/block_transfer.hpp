// Copies of blocks and halos between workers. From another machine they come encoded: that costs
// about as much processor time as sockets and TLS would spend on the bytes that it saves.
// All of this is for the loop's thread.
#pragma once

#include <functional>
#include <memory>

#include "worker/protocol/reads.hpp"

namespace tarn::worker {

class Launch;

// A box of a block, packed; or empty for zeros.
Buffer part_of(const workspace::OpenArray& array, const Buffer& block, const detail::Lattice& box);

// `done` is given what part_of() gives. After a fault it is not called, and the launch is given up.
// The message is FetchBlock or FetchHalo.
template <class Message>
void fetch_block(Launch& launch, NodeId source, Message request, std::function<void(Buffer)> done);

void serve(const std::shared_ptr<Launch>& launch, const FetchBlock& request,
           Done<FetchBlock::Reply> done);

}  // namespace tarn::worker
