#include "wire/packed/row_kernel.hpp"

namespace furlong {

#if defined(__x86_64__)
constinit const RowCodec kAvx512RowCodec = RowKernel<8>::make_codec("avx512");
#endif

}  // namespace furlong
