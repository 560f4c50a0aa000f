// How a group's state tells its node which blobs it needs.
#pragma once

#include "base/ids.hpp"

namespace tarn::blocks {

// References are counted. No call may do I/O or call back.
class BlobReferences {
 public:
  virtual ~BlobReferences() = default;
  virtual void reference(const BlobId& blob) = 0;
  virtual void release(const BlobId& blob) = 0;
};

// For a state that is no replica's.
struct NoReferences final : BlobReferences {
  void reference(const BlobId& /*blob*/) override {}
  void release(const BlobId& /*blob*/) override {}
};

}  // namespace tarn::blocks
