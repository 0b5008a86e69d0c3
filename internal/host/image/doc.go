package image

// Images are read by these rules, beyond those in docs/images.md:
//
//   - Of several levels of amd64, the plain one is taken. Indexes may be nested four deep, and a name may have 4,095 bytes.
//   - A whiteout hides only what lower layers hold. An image whose /run or /etc is not a directory is refused.
//   - Times of modification are kept from 1901 to 2446, and ids over 2,147,483,646 become 65,534.
//   - A worker unpacks eight images at a time. One that has taken 10 minutes fails if another tenant has waited a minute for its first.
//   - An actor can exceed a small disk by 256 MiB, or by 8 KiB for each file of its image if that is more.
