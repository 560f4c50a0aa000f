# Works out this build's two versions from its sources, and writes them as C++. A file is touched
# only if its text changes. docs/internals/versions.md gives the rules.
#
#   cmake -D SOURCE=REPOSITORY -D RELEASE=0.2.0 -D OUTPUT=FOLDER -P fingerprints.cmake
cmake_minimum_required(VERSION 3.25)

# Sets `result` to a hash of the contents of the other arguments, which are files.
function(fingerprint result)
  set(files ${ARGN})
  list(REMOVE_DUPLICATES files)
  list(SORT files)
  set(hashes "")
  foreach(file ${files})
    file(SHA256 ${file} hash)
    string(APPEND hashes ${hash})
  endforeach()
  string(SHA256 hash "${hashes}")
  string(SUBSTRING ${hash} 0 12 hash)
  set(${result} ${hash} PARENT_SCOPE)
endfunction()

# What is compiled or linked into a user's program.
file(GLOB_RECURSE interface ${SOURCE}/include/*.hpp)
list(APPEND interface ${SOURCE}/cmake/program.cmake
                      ${SOURCE}/src/caller/library/programs/wrap_main.cpp)

# What declares a message or a record, or turns one into bytes.
set(protocol "")
file(GLOB_RECURSE sources ${SOURCE}/src/*.hpp ${SOURCE}/src/*.cpp)
foreach(file ${sources})
  file(READ ${file} text)
  foreach(sign "TARN_FIELDS(" "kMethod =" "wire::")
    string(FIND "${text}" "${sign}" position)
    if(position GREATER_EQUAL 0)
      list(APPEND protocol ${file})
      break()
    endif()
  endforeach()
endforeach()

# The headers from which those headers take their fields' types.
set(unread ${protocol})
list(FILTER unread INCLUDE REGEX "\\.hpp$")
while(unread)
  list(POP_BACK unread file)
  file(STRINGS ${file} headers REGEX "^#include \"")
  list(TRANSFORM headers REPLACE "^#include \"([^\"]*)\".*" "${SOURCE}/src/\\1")
  foreach(header ${headers})
    if(EXISTS ${header} AND NOT header IN_LIST protocol)
      list(APPEND protocol ${header})
      list(APPEND unread ${header})
    endif()
  endforeach()
endwhile()

# What processes must agree on though no message says it: frames, and where each block lies.
file(GLOB conventions ${SOURCE}/src/net/fram*.?pp ${SOURCE}/src/base/layout/layout.?pp
     ${SOURCE}/src/base/layout/dealer.?pp)

fingerprint(INTERFACE ${interface})
fingerprint(PROTOCOL ${interface} ${protocol} ${conventions})
file(CONFIGURE OUTPUT ${OUTPUT}/of_program.cpp CONTENT [[
namespace tarn::version {
extern const char kOfProgram[] = "@RELEASE@+@INTERFACE@";
}
]])
file(CONFIGURE OUTPUT ${OUTPUT}/of_library.cpp CONTENT [[
namespace tarn::version {
extern const char kInterface[] = "@RELEASE@+@INTERFACE@";
extern const char kProtocol[] = "@RELEASE@+@PROTOCOL@";
}
]])
