// Turns stored values into what they mean.
#pragma once

#include <mutex>
#include <set>

#include "files/encoding.hpp"

namespace tarn::files {

// For one variable of one file.
class Decoder {
 public:
  // The first different stored values of two sorts.
  struct Evidence {
    std::set<Number> within_stored;
    std::set<Number> only_within_unpacked;
    std::optional<Number> disputed;  // One that only one reading excludes.
    TARN_FIELDS(within_stored, only_within_unpacked, disputed)
  };

  Decoder() = default;
  // Throws if an attribute that decoding needs is not a number.
  explicit Decoder(const Stored& variable, const Readings& readings = {})
      : name_(variable.name),
        written_(variable.written),
        encoding_(encoding_of(variable, readings)) {}

  const Encoding& encoding() const { return encoding_; }

  // The variable once it is decoded, named without its group.
  Variable describe(const Stored& variable) const;

  // Missing values become NaN. Throws for a value that the file leaves open to two readings, and
  // for an integer that the decoded type can't hold exactly. Any thread may call this.
  Values decode(Values stored, const Region& region) const;
  // For when every value has been decoded. Throws if they speak against the reading of the limits.
  void check_whole() const;
  // For values that are decoded in one process, and checked in another.
  Evidence evidence() const;
  void weigh(const Evidence& more) const;

 private:
  struct Gathered : Evidence {
    std::mutex mutex;
  };

  Values decode(Values stored) const;
  [[noreturn]] void ask_about(Number stored) const;
  template <class Raw, class Decoded>
  void weigh_limits(std::span<const Raw> stored, const Decoded* decoded) const;
  template <class Raw, class Decoded>
  void unpack(std::span<const Raw> stored, Decoded* decoded) const;
  template <class Raw, class Decoded>
  void mask(std::span<const Raw> stored, Decoded* decoded) const;

  std::string name_;
  std::optional<Shape> written_;
  Encoding encoding_;
  std::shared_ptr<Gathered> evidence_ = std::make_shared<Gathered>();  // Copies share it.
};

// `values` in another type. Throws unless it holds each of them exactly.
Values converted(Values values, ElementType type);

}  // namespace tarn::files
