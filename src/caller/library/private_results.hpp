// Steps whose writes nobody else can see.
#pragma once

namespace tarn::library {

// The open step writes only hidden arrays of its own, so its results may be those of its snapshot.
// It then does not conflict with writers of what it has read, and holds none of them up. All
// the arrays that it uses must be open already.
void keep_results_of_snapshot();

}  // namespace tarn::library
