cmake_minimum_required(VERSION 3.25)
project(tarn VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
# With this, the build tree is laid out as an installation is.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

set(TARN_TEST_TIMEOUT 300)
set(TARN_TEST_SLOTS 3)  # For a test that tests/schedule doesn't list.
set(TARN_TEST_LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/own-network)
option(TARN_TESTS "Build the tests" ON)
option(TARN_PYTHON "Build the Python package" ON)
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python for the package and the tests")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-psabi -ffp-contract=off
                    -fno-semantic-interposition)
# g++ 12 sees uninitialised values in correct uses of std::optional and std::variant.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
# g++ takes each file of a batch for a header, where a type local to the file would be a mistake.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
# clang, which builds the fuzzer, misses the uses of `this` in generic lambdas.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-unused-lambda-capture>)

include(cmake/dependencies.cmake)
include(cmake/sanitizers.cmake)
include(cmake/parts.cmake)
include(cmake/program.cmake)

# Headers take most of a file's time, so a target's files are compiled in batches. A name that is
# local to a file must therefore be unique in its target.
option(CMAKE_UNITY_BUILD "Compile files in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12 CACHE STRING "Files in a batch")

tarn_add_folders(src)
tarn_add_folders(src/*)
block()
  set(CMAKE_UNITY_BUILD OFF)  # These are built as a user would build them.
  tarn_add_folders(examples)
  if(NOT TARN_SANITIZE)
    tarn_add_folders(bench)
  endif()
endblock()
include(cmake/install.cmake)
include(cmake/package.cmake)
if(TARN_PYTHON)
  add_subdirectory(python)
endif()
if(TARN_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  # Ninja compiles in this order, and with a sanitizer the first ones' files take minutes each.
  tarn_add_folders(tests FIRST faults stencil library LAST schedule)
endif()
