//go:build !linux

package transfer

import (
	"io"
	"os"
)

func newWritebackWriter(file *os.File) io.Writer {
	return file
}
