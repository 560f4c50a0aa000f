# Adds each folder under `parent` that has a CMakeLists.txt. FIRST and LAST name those that come so.
function(tarn_add_folders parent)
  cmake_parse_arguments(PARSE_ARGV 1 named "" "" "FIRST;LAST")
  foreach(names named_FIRST named_LAST)
    list(TRANSFORM ${names} REPLACE ".+" "${PROJECT_SOURCE_DIR}/${parent}/\\0/CMakeLists.txt")
  endforeach()
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  list(REMOVE_ITEM lists ${named_FIRST} ${named_LAST})
  foreach(list ${named_FIRST} ${lists} ${named_LAST})
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Builds this folder's sources as the static library tarn_NAME. The other arguments are its
# dependencies.
function(tarn_part name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(tarn_${name} STATIC ${sources})
  target_include_directories(tarn_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                 ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(tarn_${name} PUBLIC ${ARGN})
endfunction()

# Builds this folder's sources as the GoogleTest program NAME_test. The other arguments are its
# dependencies.
function(tarn_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR ${TARN_TEST_LAUNCHER})
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       PROPERTIES TIMEOUT ${TARN_TEST_TIMEOUT} PROCESSORS ${TARN_TEST_SLOTS})
endfunction()

# Builds this folder's sources as the program that `./run bench NAME` runs. The other arguments are
# its dependencies.
function(tarn_bench name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(bench-${name} ${sources})
  target_link_libraries(bench-${name} PRIVATE ${ARGN})
endfunction()

add_custom_target(examples)
add_dependencies(examples product)

# Builds this folder's main.cpp, as a user would, into the program example-NAME.
function(tarn_example name)
  add_executable(example-${name} main.cpp)
  target_link_libraries(example-${name} PRIVATE tarn::tarn)
  target_compile_options(example-${name} PRIVATE -O3)
  add_dependencies(examples example-${name})
endfunction()

# Runs each of this folder's test_*.py with pytest.
function(tarn_python_test name)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  foreach(script ${scripts})
    get_filename_component(stem ${script} NAME_WE)
    add_test(NAME ${name}.${stem}
             COMMAND ${TARN_TEST_LAUNCHER}
                     ${Python_EXECUTABLE} -B -m pytest -q -p no:cacheprovider ${script})
    set_tests_properties(${name}.${stem} PROPERTIES
      TIMEOUT ${TARN_TEST_TIMEOUT} PROCESSORS ${TARN_TEST_SLOTS} ENVIRONMENT
      "TARN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python;PYTHONUNBUFFERED=;TARN_SANITIZE=${TARN_SANITIZE}")
  endforeach()
endfunction()
