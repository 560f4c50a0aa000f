#include "base/version/version.hpp"

#include <utility>

namespace tarn::version {
namespace {

std::pair<std::string_view, std::string_view> series_and_fingerprint(std::string_view version) {
  const std::string_view release = version.substr(0, version.find('+'));
  return {release.substr(0, release.rfind('.')), version.substr(release.size())};
}

}  // namespace

bool agree(std::string_view one, std::string_view other) {
  return series_and_fingerprint(one) == series_and_fingerprint(other);
}

}  // namespace tarn::version
