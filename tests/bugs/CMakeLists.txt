# Each case is a program that starts a cluster of its own. docs/internals/checking.md describes them.
if(TARN_SANITIZE OR NOT TARN_PYTHON)
  return()
endif()

file(GLOB cases RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS */[a-z]*.py)
list(FILTER cases EXCLUDE REGEX ^newest/)  # They are for `./run test-newest`.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${cases})
foreach(case ${cases})
  string(REGEX REPLACE "(.*)/(.*)\\.py" "\\1.\\2" name ${case})
  set(command ${TARN_TEST_LAUNCHER} ${CMAKE_CURRENT_SOURCE_DIR}/run ${PROJECT_BINARY_DIR}/bin
              ${CMAKE_CURRENT_SOURCE_DIR}/${case})
  file(STRINGS ${case} is_open REGEX "^# Open bug: expected to fail")
  if(is_open)
    # Some bugs show only in most runs, so such a case may pass. If it fails, it is listed as skipped.
    set(name expected_to_fail.${name})
    add_test(NAME ${name} COMMAND sh -c "\"$@\" || exit 77" sh ${command})
    set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77)
  else()
    set(name bugs.${name})
    add_test(NAME ${name} COMMAND ${command})
  endif()
  set_tests_properties(${name} PROPERTIES TIMEOUT 450 PROCESSORS ${TARN_TEST_SLOTS} ENVIRONMENT VERBOSE=1)
endforeach()
