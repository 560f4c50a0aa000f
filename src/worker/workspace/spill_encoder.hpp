// Encodes blocks on their way to the spill file, if the disk is slow enough for that to pay.
#pragma once

#include "base/codec/codec.hpp"

namespace tarn::workspace {

// One thread may use it at a time.
class SpillEncoder {
 public:
  // `cores` are the worker's, which share the encoding and the decoding.
  explicit SpillEncoder(unsigned cores) : cores_(cores) {}

  // Empty if the block should go as it is. `disk_ns_per_byte` is 0 to encode whatever it costs.
  Buffer encode(const codec::BlockShape& shape, Bytes values, double disk_ns_per_byte);
  Buffer encode_to_save(const codec::BlockShape& shape, Bytes values) {
    return encoder_.encode(shape, values);
  }

 private:
  unsigned cores_;
  codec::Encoder encoder_;
  codec::BlockShape last_shape_;
  unsigned to_pass_ = 0;  // How many more of that shape are not tried.
  unsigned losses_ = 0;   // In a row.
};

}  // namespace tarn::workspace
