package historyfile

import "bunting.example/wqkv/internal/base/invariant"

// Batch is a part of a file in the order of the feed. It shares no memory with a reader.
type Batch struct {
	// Start is the point before the first record.
	Start Point
	// Records have consecutive positions. There is at least one.
	Records []Record
}

// ReadFrom returns the records from position on, which must be in the file. Their CountBytes add up to at most
// maxBytes, unless there is only one. It reads the whole file whatever maxBytes is.
func (f File) ReadFrom(position uint64, maxBytes int) (Batch, error) {
	if position-f.FirstPosition >= uint64(f.RecordCount) {
		invariant.Failf("position %d is not among the %d from %d", position, f.RecordCount, f.FirstPosition)
	}
	recordCount := int(GetEnd(f.Descriptor).Position + 1 - position)
	if maxBytes < f.RecordBytes {
		// The margin is for records above the mean size, which would cost another pass.
		recordCount = min(recordCount, max(maxBytes/8*7*f.RecordCount/f.RecordBytes, 1))
	}
	for {
		batch, fittingCount, err := f.readRange(position, recordCount, min(maxBytes, f.RecordBytes))
		if err != nil || fittingCount == recordCount {
			return batch, err
		}
		recordCount = fittingCount
	}
}

// readRange returns a valid batch only if fittingCount is recordCount. It is otherwise the count that fits maxBytes.
func (f File) readRange(position uint64, recordCount, maxBytes int) (batch Batch, fittingCount int, err error) {
	batch = Batch{Start: Point{Position: position - 1, Sum: f.PreviousSum}, Records: make([]Record, recordCount)}
	sizes := make([]int32, recordCount)
	data := make([]byte, 0, max(maxBytes-recordCount*recordOverheadBytes, 0))
	err = f.VisitRecords(func(record Record) {
		if record.Position < position {
			batch.Start.Sum += record.GetChecksum()
			return
		}
		index := record.Position - position
		if index >= uint64(recordCount) {
			return
		}
		sizes[index] = int32(record.CountBytes())
		if len(record.Key)+len(record.Body) <= cap(data)-len(data) || recordCount == 1 {
			start := len(data)
			keyEnd := start + len(record.Key)
			data = append(append(data, record.Key...), record.Body...)
			record.Key = data[start:keyEnd:keyEnd]
			record.Body = data[keyEnd:len(data):len(data)]
			batch.Records[index] = record
		}
	})
	if err != nil {
		return Batch{}, 0, err
	}
	for index, size := range sizes {
		if size == 0 {
			return Batch{}, 0, f.NewDamageError("it lacks position %d", position+uint64(index))
		}
		maxBytes -= int(size)
		if maxBytes < 0 && recordCount > 1 {
			return Batch{}, max(index, 1), nil
		}
	}
	return batch, recordCount, nil
}
