package names

// These are the files in the record of a copy, which is a directory.
const (
	// CopyStages lists the copy's stages, each with a NUL after it. What a stage holds belongs in the directory above it.
	CopyStages = "stages"
	// CopyBegun exists from when all has been staged until all has been renamed.
	CopyBegun = "begun"
)

// CopyVariable begins the result of [CopyEnv].
const CopyVariable = "STET_COPY_RECORD="

// CopyEnv returns the environment entry by which a command says that it is a copy, and where its record is.
func CopyEnv(record string) string { return CopyVariable + Escape([]byte(record)) }
