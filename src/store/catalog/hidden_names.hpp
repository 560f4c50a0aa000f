// The names of the arrays that the library makes for itself. Each is a prefix and a token.
#pragma once

#include <string_view>

namespace tarn::catalog {

// Unfinished imports and temporary results. They are not listed, and are removed after a day.
inline constexpr std::string_view kPendingPrefix = ".pending/";
// These are removed ten minutes after their attributes were last set.
inline constexpr std::string_view kLeasedPrefix = ".pending/leased/";
// Those that a restore is filling. They are listed to whoever asks for just this prefix.
inline constexpr std::string_view kRestoringPrefix = ".pending/leased/bac0bac0bac0";
// Coordinates that are too large for an attribute. Whoever may read an array that has them may read
// them, and they can't be removed while one does.
inline constexpr std::string_view kCoordinatesPrefix = ".coordinates/";
// The catalog's own names, for unfinished copies and deleted arrays. No request can give one, as
// they have a control character.
inline constexpr std::string_view kDraftPrefix = ".pending/leased/\t";
inline constexpr std::string_view kDeletedPrefix = ".pending/deleted/\t";
inline constexpr std::size_t kTokenDigits = 24;

inline bool is_token_under(std::string_view prefix, std::string_view name) {
  return name.starts_with(prefix) && name.size() == prefix.size() + kTokenDigits &&
         name.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
}

inline bool is_pending(std::string_view name) {
  return is_token_under(kPendingPrefix, name) || is_token_under(kLeasedPrefix, name);
}

inline bool is_unnamed(std::string_view name) {
  return name.starts_with(kDraftPrefix) || name.starts_with(kDeletedPrefix);
}

inline bool is_coordinates(std::string_view name) {
  return is_token_under(kCoordinatesPrefix, name);
}

inline bool is_hidden(std::string_view name) {
  return is_pending(name) || is_coordinates(name) || is_unnamed(name);
}

// Users can't give such a name. An array that has one without a token is a user's all the same,
// from a release that let them.
inline bool is_reserved(std::string_view name) {
  return name.starts_with(kPendingPrefix) || name.starts_with(kCoordinatesPrefix);
}

}  // namespace tarn::catalog
