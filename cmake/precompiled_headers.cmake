# Injected into the build of an earlier release through CMAKE_PROJECT_INCLUDE. Parsing these headers
# takes most of the time of a build with little optimization.
function(trafmat_precompile_headers)
  get_property(libraries GLOBAL PROPERTY TRAFMAT_LIBRARIES)
  foreach(target ${libraries} trafmat trafmat_commands)
    if(TARGET ${target})
      target_precompile_headers(${target} PRIVATE
        <algorithm> <chrono> <deque> <filesystem> <functional> <future> <map> <random> <ranges> <set>
        <span> <variant> <boost/asio/awaitable.hpp> <boost/asio/co_spawn.hpp>
        <boost/asio/io_context.hpp> <boost/asio/steady_timer.hpp> <boost/asio/use_awaitable.hpp>
        <boost/json.hpp> <fmt/format.h> <google/protobuf/message.h>
        <google/protobuf/repeated_field.h> <spdlog/spdlog.h>)
    endif()
  endforeach()
  # <linux/tcp.h> conflicts with the <netinet/tcp.h> that Asio includes.
  set_source_files_properties(src/rpc/tcp_statistics.cc DIRECTORY src/rpc
                              PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
endfunction()
cmake_language(DEFER CALL trafmat_precompile_headers)
