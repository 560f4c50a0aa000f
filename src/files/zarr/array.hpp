// The metadata of one array of Zarr 2 or 3.
#pragma once

#include "files/zarr/codecs.hpp"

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

// How a line of text is stored.
struct TextType {
  std::size_t width = 0;  // In bytes, or 0 if each has its own length.
  bool is_utf32 = false;
};

struct Array {
  Stored variable;
  Values fill;            // What a chunk that has no file holds.
  std::string text_fill;  // The same, in an array of text.
  bool needs_every_chunk = false;
  Pipeline pipeline;
  std::optional<Shards> shards;
  std::string separator = ".";
  bool has_separator = false;  // Whether the metadata states it.
  bool has_key_prefix = false;
  std::optional<TextType> text;  // If it holds text that can be read.
};

bool is_array(const Store& store, const Path& folder);

// Throws if the metadata is malformed, or needs something unsupported.
Array read_array(const Store& store, const Path& folder, const std::string& name);

// The file of the chunk or shard at a position in the grid, if it has one.
std::optional<Path> chunk_file(const Store& store, const Path& folder, const Array& array,
                               const Shape& position);

}  // namespace tarn::files::zarr
