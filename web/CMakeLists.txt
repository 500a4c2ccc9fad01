# Bundles the console with Debian's libraries and embeds it in the library trafmat_console_assets.
find_program(ESBUILD esbuild REQUIRED)
find_file(CHART_JS_MODULE chart.mjs PATHS /usr/share/javascript/chart.js REQUIRED)
find_path(NODE_MODULE_DIRECTORY react-dom/client.js PATHS /usr/share/nodejs REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*)
set(bundle ${CMAKE_CURRENT_BINARY_DIR}/console.js ${CMAKE_CURRENT_BINARY_DIR}/console.css)
add_custom_command(
  OUTPUT ${bundle}
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${NODE_MODULE_DIRECTORY}
          ${ESBUILD} console=src/main.tsx --bundle --minify --target=es2022 --log-level=warning
          --alias:chart.js=${CHART_JS_MODULE} --outdir=${CMAKE_CURRENT_BINARY_DIR}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS ${sources} tsconfig.json
  VERBATIM)

set(assets ${bundle} ${CMAKE_CURRENT_SOURCE_DIR}/index.html ${CMAKE_CURRENT_SOURCE_DIR}/icon.svg
           ${PROJECT_SOURCE_DIR}/docs/openapi.yaml)
set_source_files_properties(console_assets.cc PROPERTIES OBJECT_DEPENDS "${assets}")
add_library(trafmat_console_assets STATIC console_assets.cc)
target_include_directories(trafmat_console_assets PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(trafmat_console_assets PRIVATE
                           SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                           BUNDLE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
