// Which builds of Tarn work together. A version is a release and a fingerprint of some of its
// sources, as in "0.2.0+5c1f09ab77e2". cmake/fingerprints.cmake works them out in every build.
#pragma once

#include <string_view>

namespace tarn::version {

// Of all that a program compiles in. It must agree with the library that the program loads.
extern const char kInterface[];
// Of that and of every message. The two ends of a connection must agree on it.
extern const char kProtocol[];

// Whether two versions differ at most in the release's last number.
bool agree(std::string_view one, std::string_view other);

}  // namespace tarn::version
