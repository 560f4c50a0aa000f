// The metadata of one array of Zarr 2 or 3.
#pragma once

#include "files/zarr_codecs.hpp"

namespace tarn::files::zarr {

// How an array of elements became bytes.
struct Pipeline {
  std::vector<std::size_t> axis_order;  // As stored, slowest first.
  bool big_endian = false;
  std::vector<Codec> codecs;  // In the order in which they were applied.
};

// A file that holds several chunks, and an index of their offsets and sizes.
struct Shards {
  Shape extents;
  Pipeline index;
  bool index_is_last = true;
};

struct Array {
  Stored variable;
  Values fill;  // What a chunk that has no file holds.
  Pipeline pipeline;
  std::optional<Shards> shards;
  std::string separator = ".";
  bool has_key_prefix = false;
};

bool is_array(const Path& folder);

// Throws if the metadata is malformed, or needs something unsupported.
Array read_array(const Path& folder, const std::string& name);

}  // namespace tarn::files::zarr
