// One variable of one file, decoded.
#pragma once

#include "files/decoder.hpp"
#include "files/label_reader.hpp"
#include "files/stamps.hpp"

namespace tarn::files {

// Calls `work` with a reader of whichever format the file has. Its faults name the file. All that
// it reads is noted in `stamps`, unless that is null.
void with_reader(const Path& path, const Readings& readings, Stamps* stamps,
                 const std::function<void(const Reader&)>& work);

// It holds no file open, so there can be thousands. Its faults name the file.
class Source {
 public:
  Source() = default;
  // Also gives the variable's description, and adds a warning for each label that can't be kept.
  static std::pair<Source, Described> open(const Path& path, const std::string& variable,
                                           const Readings& readings, Warnings& warnings);

  // Gives its description a time axis, if it has times in another form.
  void find_times(Field& field);

  Path path() const { return path_; }
  ElementType type() const { return decoder_.encoding().type; }
  const Shape& extents() const { return extents_; }
  const Shape& chunk() const { return chunk_; }
  // What an export recorded of its array's layout, or nothing.
  const std::string& layout() const { return layout_; }
  bool holds_steps() const;
  const Decoder& decoder() const { return decoder_; }
  // Of all the files that it and its labels are read from.
  const Stamps& stamps() const { return stamps_; }

  // Any thread may call this.
  Values read(Region region) const;
  // For when every value has been read. Throws if they leave its limits in doubt.
  void check_whole() const;

  TARN_FIELDS(path_, readings_.fill, readings_.limits, readings_.is_blanked, stored_, extents_,
              chunk_, layout_, stamps_)
  void read_from(wire::Reader& reader);

 private:
  Source(const Path& path, Stored stored, const Readings& readings);

  std::string path_;
  Readings readings_;
  Stored stored_;
  Shape extents_ = stored_.extents;  // These may have a first axis that the file lacks.
  Shape chunk_ = stored_.chunk;
  Decoder decoder_;
  std::string layout_;
  Stamps stamps_;
};

}  // namespace tarn::files
