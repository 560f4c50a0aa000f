// Answers other workers' reads, on the loop's thread, so that they never wait behind a body.
#pragma once

#include <memory>

#include "worker/launch/launch.hpp"

namespace tarn::worker {

void serve(const std::shared_ptr<Launch>& launch, const Gather& request, Done<Gather::Reply> done);
void serve(const std::shared_ptr<Launch>& launch, const FetchParts& request,
           Done<FetchParts::Reply> done);

}  // namespace tarn::worker
