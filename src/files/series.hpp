// One variable of several files, joined along time.
#pragma once

#include "files/source.hpp"
#include "files/time_scales.hpp"

namespace tarn::files {

class Nodes;

// All that it takes to read one region of a series.
struct Excerpt {
  struct Piece {
    Source source;
    TimeScale scale;
    Region in_file;
    Region in_series;
    TARN_FIELDS(source, scale, in_file, in_series)
  };

  Region region;
  ElementType type{};
  TimeScale scale;
  std::vector<Piece> pieces;
  TARN_FIELDS(region, type, scale, pieces)

  Values read() const;
};

class Series {
 public:
  // Puts the files in the order of their times. Throws if two overlap, or differ in anything but
  // their times, packing and type. A single file needs no time, unless it is to grow.
  Series(std::vector<Path> paths, const std::string& variable, const Readings& readings,
         Nodes& nodes, bool is_to_grow = false);

  const Field& field() const { return field_; }
  const std::vector<std::string>& warnings() const { return warnings_.texts(); }
  const Shape& chunk() const { return sources_.front().chunk(); }
  const std::string& layout() const { return sources_.front().layout(); }
  bool holds_steps() const { return std::ranges::any_of(sources_, &Source::holds_steps); }

  // The values in the type of the target's variable, and in its units if they are times. Any thread
  // may call this.
  Excerpt excerpt(const Region& region, const Field& target) const;
  // Takes what another process found in each piece of an excerpt.
  void weigh(const Region& region, const std::vector<Decoder::Evidence>& evidence) const;
  // Throws for what only shows once every value has been read, such as that a file has changed.
  void check_whole() const {
    stamps().check();
    for (const Source& source : sources_) source.check_whole();
  }
  Stamps stamps() const;

  // Each file, with the path of each of its variables that is in one of the labels.
  using Kept = std::vector<std::pair<Path, std::string>>;
  const Kept& kept() const { return kept_; }

 private:
  Field field_;
  Kept kept_;
  Stamps at_start_;  // What is read of a store is known only once it is open.
  Warnings warnings_;
  std::vector<Source> sources_;
  std::vector<TimeScale> scales_;  // Of each source's variable.
  std::vector<Index> starts_{0};   // Of each source along time.
  std::size_t time_axis_ = 0;
};

}  // namespace tarn::files
