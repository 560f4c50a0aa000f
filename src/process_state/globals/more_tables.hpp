// For a replay, whose workers may have started after a table's file was changed.
#pragma once

#include "base/buffer.hpp"

namespace tarn::globals {

// In the caller: the state of an earlier capture, with as many more of the tables as
// capture_more_than() would give it. It is unchanged if there are no more, or they are too large.
Buffer with_more_tables(const Buffer& captured);

}  // namespace tarn::globals
