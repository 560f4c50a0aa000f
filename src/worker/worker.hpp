// The life of a worker process.
#pragma once

namespace tarn::worker {

// If a node started this process as a worker, serves until the node ends it, and never returns.
void serve_if_worker();

}  // namespace tarn::worker
